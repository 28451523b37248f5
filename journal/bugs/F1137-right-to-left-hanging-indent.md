# F1137: a hanging indent cuts a right-to-left dose

## Found by

A model tester of the fixes.

## Symptom

An Arabic paragraph with a hanging indent and no `dir` shows `1000` as `100`, or not at all.

## Cause

The fix of F1024 (cf390c7a) caused it. It limited a negative offset by the margin on the declared start side, but the page later gives the block the direction of its first letter.

## Fix

`overhangs.ts` measures each block at or below a negative offset. An offset that passes the edge of the record or of a cell is removed, and its block gets a frame. A list marker without space moves inside its item. Predicting the direction earlier was rejected, because an unstyled child inherits the indent and has its own direction. The comparison now reports text past an edge, even in a frame. Its generator still has no right-to-left text, so five fixed records cover that.

## Cost

Such a paragraph loses its hanging indent. Every record is now measured, also one without a table or a number.

## Test

- "keeps right-to-left text inside the screen, whichever side has its margin" in `web/test/page-reference.test.ts`
