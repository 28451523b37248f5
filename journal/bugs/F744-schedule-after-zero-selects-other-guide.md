# F744: schedule after zero selects other guide

## Found by

An independent model tester.

## Symptom

A search for a schedule that begins with zero, such as `0, 1, 6 months`, can list another schedule first.

## Cause

The fix of F626 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/schedule_after_zero_selects_other_guide.mjs`, as an expected failure.
