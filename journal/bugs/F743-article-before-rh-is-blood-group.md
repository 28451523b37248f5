# F743: article before rh is blood group

## Found by

An independent model tester.

## Symptom

A word before `Rh` can count as a blood group: `a rhesus negative mother` lists group A- first.

## Cause

The fix of F707 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/article_before_rh_is_blood_group.mjs`, as an expected failure.
