# F746: numbered blood group selects opposite rh

## Found by

An independent model tester.

## Symptom

`A-` lists a title with `A(II) Rh+` first, flagged as approximate.

## Cause

See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/numbered_blood_group_selects_opposite_rh.mjs`, as an expected failure.
