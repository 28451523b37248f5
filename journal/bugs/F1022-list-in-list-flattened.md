# F1022: a list directly inside a list is flattened

## Found by

A model tester of release 0.4.0.

## Symptom

`<ul><li>Adults</li><ul>…</ul></ul>` drew the adults' steps as items for everyone.

## Cause

The page's style sheet removed the padding of lists and indented only items.

## Fix

An HTML record has the browser's default list styles and its own margins. In Markdown, a list inside a list has a padding.

## Cost

Lists of HTML records take more width.

## Test

- "keeps a list directly inside a list" in `web/test/page-reference.test.ts`
- "has no unmarked difference in generated exports, and causes no request" in `web/test/page-reference.test.ts`
