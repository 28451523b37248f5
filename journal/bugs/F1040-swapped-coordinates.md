# F1040: `generate nearby` accepts swapped latitude and longitude columns

## Found by

A model tester of release 0.4.0.

## Symptom

It listed clinics 7,800 km away.

## Cause

Each coordinate was checked only against its range.

## Fix

The two files check each other. They are refused if more clinics are within 50 km of a postcode only when swapped than only as stated. Fewer such clinics get a warning. The files hold no evidence of a swap in both, or in a region that lies on its own mirror image.

## Cost

Two searches in an R-tree for each clinic.

## Test

- `coordinates_that_are_swapped_in_one_file_are_refused` in `crates/owner/editor/tests/generate.rs`
