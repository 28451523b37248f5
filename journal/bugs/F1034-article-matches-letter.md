# F1034: `hepatitis A vaccine` listed only hepatitis C, as exact

Found by a model tester of release 0.4.0.

## Symptom

The article of "Is there a vaccine for hepatitis C?" matched the typed letter, and the guide on hepatitis A was dropped as weak.

## Cause

A stop word counted beside either typed neighbour, and the ranking ignored the letter.

## Fix

With a single letter, only the tokens in a row are exact. A title that has the typed letter after the typed word precedes one that has another letter there, and is never dropped while that one is listed. See [the decision](../typed-tokens-first.md).

## Test

`title_with_another_letter_is_neither_first_nor_exact`
