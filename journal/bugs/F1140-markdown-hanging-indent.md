# F1140: a hanging indent cuts a dose in Markdown

## Found by

A model tester of the fixes.

## Symptom

In Markdown, a pasted list item or quotation with a hanging indent shows `1250 mg` as `250 mg`.

## Cause

The fix of F1024 (cf390c7a) caused it. It assumed a browser's default indentation of 40 px, and the styles of Markdown have less.

## Fix

The measurement of [F1137](F1137-right-to-left-hanging-indent.md) removes the indent and frames the block.

## Cost

The block loses its hanging indent.

## Test

- "keeps a hanging indent and a list marker of Markdown inside the screen" in `web/test/page-reference.test.ts`
