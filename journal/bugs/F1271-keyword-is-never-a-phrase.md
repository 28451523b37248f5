# F1271: keyword is never a phrase

Found by a model tester of the fixes.

## Symptom

A keyword of several words that equals the term is approximate, and follows a title on another subject.

## Cause

The fix of F1036 caused it. The index stores each piece of a keyword on its own line, and that fix took each line for a whole text.

## Fix

Consecutive lines are one text. The index does not mark the end of a keyword, so a phrase can span two. See [the decision](../typed-tokens-first.md).

## Test

`keyword_of_several_words_is_a_phrase`
