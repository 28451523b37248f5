# F749: rtl dose joins previous sentence

## Found by

An independent model tester.

## Symptom

In a right-to-left line, a dose that begins a sentence can be drawn beside the Latin drug name that ends the previous one.

## Cause

The fix of F712 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/rtl_dose_joins_previous_sentence.mjs`, as an expected failure.
