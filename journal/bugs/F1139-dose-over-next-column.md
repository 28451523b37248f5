# F1139: a dose is drawn over the next column

## Found by

A model tester of the fixes.

## Symptom

In a table with `table-layout: fixed`, `1 000 - 2 000` is drawn over the number in the next column.

## Cause

The fix of F1021 to F1024 (cf390c7a) caused it. It applied the author's widths, in which the page's unbreakable numbers and long words do not fit. The comparison had no fixed layout and no check of overflow.

## Fix

A table in which text overflows a cell loses its widths, and each row whose lines then move gets a frame. So does a row whose pairing depends on a line break inside a number. The comparison has both the layout and the check now.

## Cost

One more measurement of each table with paired rows, which was not timed.

## Test

- "draws no text over the next column, and frames lines that it wraps differently" in `web/test/page-reference.test.ts`
- "has no unmarked difference in generated exports, and causes no request" in `web/test/page-reference.test.ts`
