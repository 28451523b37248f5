# F1024: borders, indents, shades and colours vanish

## Found by

A model tester of release 0.4.0.

## Symptom

A cell's border, `text-indent`, pale shading and red text in a bookmark were lost without a frame.

## Cause

Each was translated to the page's own shades and sizes, or taken for neutral.

## Fix

The translations are deleted, and the browser applies [a closed list](../browser-reference.md) of declarations.

## Cost

A record with colours is drawn on white in dark mode.

## Test

- "keeps borders, indents, shades and colours" in `web/test/page-reference.test.ts`
- "has no unmarked difference in generated exports, and causes no request" in `web/test/page-reference.test.ts`
