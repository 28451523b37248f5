# F748: detached row takes other table letters

## Found by

An independent model tester.

## Symptom

The page labels a detached row of a second table with the first table's column letters.

## Cause

The fix of F709 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/detached_row_takes_other_table_letters.mjs`, as an expected failure.
