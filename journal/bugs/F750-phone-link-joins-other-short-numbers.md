# F750: phone link joins other short numbers

## Found by

An independent model tester.

## Symptom

Phone links dial `+7 8 800 ...`, `15-17-18-112` and `112-1813` as one number.

## Cause

See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/phone_link_joins_other_short_numbers.mjs`, as an expected failure.
