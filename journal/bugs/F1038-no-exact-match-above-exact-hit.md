# F1038: "No exact match" stood above an exact hit

Found by a model tester of release 0.4.0.

## Symptom

A word of the text under a short title outscored a long title with the word.

## Cause

The flag described only the first hit, and the page concluded that the table had no exact match.

## Fix

Titles with the typed tokens come first. If an exact hit still follows an approximate one, `is_exhaustive` is false. See [the decision](../typed-tokens-first.md).

## Test

`exact_hit_precedes_every_approximate_one`
