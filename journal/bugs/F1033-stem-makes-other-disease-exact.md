# F1033: `cervicitis` listed Cervical Cancer as exact

Found by a model tester of release 0.4.0.

## Symptom

Words in -itis had an exact first hit without the word.

## Cause

Every equal Snowball stem counted as an inflection.

## Fix

Only a regular plural is the same word. Stems still find and rank titles, after those with the typed word. See [the decision](../typed-tokens-first.md).

## Test

`word_with_the_same_stem_is_approximate_and_a_plural_is_exact`
