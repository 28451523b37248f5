# F1136: an invisible row shifts the cells below it

## Found by

A model, while it reviewed the fix of K112. The comparison with the browser confirmed it.

## Symptom

Below a row with `visibility: hidden` that another cell spans, each cell is one column further than in a browser.

## Cause

The page removed that row from the layout, so the span reached into the next one.

## Fix

The row stays, and a notice replaces the content of each of its cells.

## Cost

None.

## Test

"keeps the position of hidden content and icons, as a notice" in `web/test/page-reference.test.ts`.
