# F1036: `low tsh high t4` listed the opposite first

Found by a model tester of release 0.4.0.

## Symptom

A shorter title with the same words in the opposite order preceded the typed phrase.

## Cause

Word order was worth at most 15% of the score.

## Fix

The typed tokens in a row are a class above every score. See [the decision](../typed-tokens-first.md).

## Test

`typed_phrase_precedes_a_shorter_title_in_another_order`
