# F751: rtl abbreviated cell swaps columns

## Found by

An independent model tester.

## Symptom

A right-to-left row that is aligned with spaces swaps a cell `N.A.` with the next one.

## Cause

The fix of F569 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/rtl_abbreviated_cell_swaps_columns.mjs`, as an expected failure.
