# F1133: a line breaks inside a number that ends a long word

## Found by

A model tester of release 0.4.0.

## Symptom

`max1000mg` in a narrow field was drawn as `max1` and `000mg`.

## Cause

Only numbers with a space, dash or slash were kept whole, but a word that is wider than its box breaks anywhere.

## Fix

A number in or beside a word of over eight characters is kept whole, with its short unit.

## Cost

More elements in text with many numbers.

## Test

- "breaks no line inside a number that ends a long word" in `web/test/page-layout.test.ts`
