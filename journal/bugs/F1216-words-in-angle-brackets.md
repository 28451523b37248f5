# F1216: In Markdown, `<twenty-four hours or >7 days` is shown as "7 days", and an unclosed `<details>` hides the rest of the guide

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

The words between the brackets vanished without a notice. So did `<dose>` on its own line, and text with `=` in an HTML block.

## Cause

The code listed the tags to escape, with a narrower grammar than the parsers of Markdown and HTML have.

## Fix

The default is reversed. It matches everything that the parser of HTML would not read as text, including `</=` and `<!`, and escapes it unless it is a well-formed tag without bare words that has the end tag it needs.

## Cost

A tag with no quoted value and an unusual boolean attribute, or an unclosed custom element, is shown as text.

## Test

- `loses no text to words in angle brackets` in `web/test/page-markdown.test.ts`
