# F741: typed dash selects combination drug

## Found by

An independent model tester.

## Symptom

A typed dash can put a combination drug before the exact title: `paracetamol - 500 mg` lists `Paracetamol and codeine - 500 mg`
first.

## Cause

The fix of F702 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/typed_dash_selects_combination_drug.mjs`, as an expected failure.
