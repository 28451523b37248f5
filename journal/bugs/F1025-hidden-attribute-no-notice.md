# F1025: the `hidden` attribute drops an answer without a notice

## Found by

A model tester of release 0.4.0.

## Symptom

An accordion read "Can I drink alcohol? Can I take it with food? Yes."

## Cause

Only styles counted as hiding.

## Fix

The attribute is `display: none` in the cascade, as in a browser, so it has the same notice.

## Cost

None.

## Test

- "keeps the position of hidden content and icons, as a notice" in `web/test/page-reference.test.ts`
