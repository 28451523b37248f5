# K119: a dose that spaces align is under another heading

## Found by

It was a known issue of release 0.4.0. A model tester of that release wrote its script.

## Symptom

With an `h2` as the row of headings, a dose below "Morning" was drawn below "Evening".

## Cause

The page rebuilt each row's sizes and indentation, without the default sizes of headings, centring or letter spacing.

## Fix

That code is deleted. A row inherits the applied declarations. What remains of the difference from a browser is F1135.

## Cost

These rows no longer shrink on a screen, so they scroll further.

## Test

- "keeps a dose that spaces align" in `web/test/page-reference.test.ts`
- "has no unmarked difference in generated exports, and causes no request" in `web/test/page-reference.test.ts`
