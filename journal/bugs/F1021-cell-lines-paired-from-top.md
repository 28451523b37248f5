# F1021: the lines of cells are paired from the top

## Found by

A model tester of release 0.4.0.

## Symptom

With `valign=bottom`, the default `middle`, a label that wrapped, or a blank line of Google Docs, `20kg 200mg` was drawn as `10kg 200mg`.

## Cause

The page split such a row into one row for each line, by line index, and dropped alignments, widths and heights.

## Fix

That translation is deleted. The browser lays the row out with the author's alignment, and either without wrapping or at the author's widths. See [the design](../browser-reference.md).

## Cost

Such tables scroll more often. A row gets a frame if its pairing depends on the width of the font.

## Test

- "keeps the lines of cells side by side" in `web/test/page-reference.test.ts`
- "has no unmarked difference in generated exports, and causes no request" in `web/test/page-reference.test.ts`
