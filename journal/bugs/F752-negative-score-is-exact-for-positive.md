# F752: negative score is exact for positive

## Found by

An independent model tester.

## Symptom

A search for a positive score after Chinese or Japanese text, such as `T值+2.5`, lists the negative score as an exact match.

## Cause

See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/negative_score_is_exact_for_positive.mjs`, as an expected failure.
