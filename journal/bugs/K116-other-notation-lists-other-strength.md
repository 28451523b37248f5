# K116: `25 micrograms` listed `25 mg` first

Found by a model tester of release 0.4.0.

## Symptom

A term in another notation than the title's listed another strength or the opposite sign first.

## Cause

Tokens knew only the symbols of units and signs.

## Fix

After a number, a closed list of unit names equals their symbols. "Minus", "over" and "under" name the number's sign for the ranking, and `250/5` matches `250 mg/5 ml`. The index keeps the words as written, so it needs no rebuild. See [the decision](../typed-tokens-first.md).

## Test

`other_notation_lists_the_same_strength_or_sign_first`
