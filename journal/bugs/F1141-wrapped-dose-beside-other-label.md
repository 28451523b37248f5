# F1141: a wrapped dose is beside another label

## Found by

A model tester of the fixes.

## Symptom

If a narrow column wraps each dose to its own line, and the labels have line breaks, the children's dose is beside the adults' label.

## Cause

No fix caused it: 0.4.0 has it too. Only forced line breaks made a row paired.

## Fix

In a table with widths, a short cell with two quantities is paired with a cell that has line breaks, and its last line is measured too. A row without any forced line break stays open as F1142: pairing those would make most tables from Word scroll.

## Cost

More tables scroll or have a frame.

## Test

- "keeps the lines of cells side by side" in `web/test/page-reference.test.ts`
