# F1031: `warfarin dose` listed Apixaban first, as exact

Found by a model tester of release 0.4.0.

## Symptom

With the starter rules, another drug of the same class preceded the typed drug's guide, without a warning.

## Cause

The rules made drugs synonyms of their classes. A synonym's hit counted as exact, and had 95% of the typed word's score, so the shorter title won.

## Fix

A synonym never makes a hit exact, and follows every title with the typed tokens. That also holds for rules that an owner has already stored. The starter rules now map a brand only to its own drug. See [the decision](../typed-tokens-first.md).

## Test

`synonym_is_approximate_and_follows_the_typed_word`
