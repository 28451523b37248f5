# F1059: The columns `lat,long` are refused as `the longitude is ""`

## Found by

A model tester of release 0.4.0.

## Symptom

The error blamed a cell that was not empty.

## Cause

`long` was no default name, and a missing column read as an empty cell.

## Fix

`long` is a default, and the error for one missing coordinate names its option.

## Cost

None.

## Test

- `a_coordinate_field_is_found_or_its_option_is_named` in `crates/owner/editor/tests/generate.rs`
