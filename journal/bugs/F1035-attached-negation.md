# F1035: Korean and Thai titles with an attached negation came first, as exact

Found by a model tester of release 0.4.0.

## Symptom

"Small cell lung cancer" in Korean listed "non-small cell lung cancer" first.

## Cause

Any inner word counted as the typed word, whatever preceded it.

## Fix

An inner word is never exact, which needs no knowledge of the language. For the order, a closed list of attached negations marks the word as contradicted. A negation outside that list is flagged, but can still be first. See [the decision](../typed-tokens-first.md).

## Test

`attached_negation_is_neither_first_nor_exact`
