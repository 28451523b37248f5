# F1037: the page said "No results found" although a title matched

Found by a model tester of release 0.4.0.

## Symptom

With a kind selected, a word's list of 60 titles could hold none of that kind.

## Cause

The page and `tpir search` did not read `is_exhaustive` for an empty list.

## Fix

Both say that a result may still exist unless the search was exhaustive. See [the decision](../typed-tokens-first.md).

## Test

`denies that a result exists only after an exhaustive search`
