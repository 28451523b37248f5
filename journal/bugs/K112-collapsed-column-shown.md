# K112: a collapsed column is shown

## Found by

It was a known issue of release 0.4.0. A model tester of that release wrote its script.

## Symptom

A former dose in `<col style="visibility:collapse">` was drawn, in a frame around the table.

## Cause

The sanitizer dropped `col` elements.

## Fix

They are kept, with their colours. A notice replaces each cell of a collapsed column, and a cell that only partly is in one gets a frame. The browser's own collapsing was rejected, since it cuts the text of such a cell.

## Cost

None.

## Test

- "keeps the position of hidden content and icons, as a notice" in `web/test/page-reference.test.ts`
