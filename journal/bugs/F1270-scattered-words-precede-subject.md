# F1270: scattered words precede subject

Found by a model tester of the fixes.

## Symptom

`high blood pressure medicines` lists "High blood sugar and eye pressure medicines" first.

## Cause

The fix of F1036 caused it. It ranked any title with the typed words in the typed order above every score, however far apart they were.

## Fix

Only tokens in a row, apart from stop words, form the highest class. See [the decision](../typed-tokens-first.md).

## Test

`scattered_words_in_the_typed_order_do_not_precede_the_subject`
