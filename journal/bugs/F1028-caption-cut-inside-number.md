# F1028: a caption is cut inside a number

## Found by

A model tester of release 0.4.0.

## Symptom

The screen's edge cut `1000` in the caption of a scrolling table.

## Cause

Only cells were blurred when partly in view.

## Fix

A caption is treated as a cell.

## Cost

None.

## Test

- "blurs the word at which a cell that is wider than the screen is cut" in `web/test/page-tables.test.ts`
