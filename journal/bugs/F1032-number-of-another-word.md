# F1032: a number of another word was exact

Found by a model tester of release 0.4.0.

## Symptom

`5 mg ramipril` listed "Ramipril 10 mg and amlodipine 5 mg" first, as exact.

## Cause

A number or sign was bound only to the word before it. The word after it could excuse a conflict, but never cause one.

## Fix

A qualifier is bound to both neighbours, and one that starts its text to the first word after it. With a number or sign, only the tokens in a row are exact. See [the decision](../typed-tokens-first.md).

## Test

`number_or_sign_of_another_word_is_neither_first_nor_exact`
