# F742: spaced dash selects negative status

## Found by

An independent model tester.

## Symptom

A dash with spaces can count as a minus: `HIV - what to do if positive` lists the guide for a negative result first.

## Cause

The fix of F701 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/spaced_dash_selects_negative_status.mjs`, as an expected failure.
