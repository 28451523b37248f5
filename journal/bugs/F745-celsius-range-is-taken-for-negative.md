# F745: celsius range is taken for negative

## Found by

An independent model tester.

## Symptom

A search reads the Chinese range `2摄氏度-8摄氏度` as minus 8, and can list another temperature first.

## Cause

The fix of F567 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/celsius_range_is_taken_for_negative.mjs`, as an expected failure.
