# F1026: the name of a form control removes a guide

## Found by

A model tester of release 0.4.0.

## Symptom

A control named `attributes` removed its form's text. With `closest`, the page showed an empty guide as verified.

## Cause

A control shadows the property of that name on its form. The sanitizer then removed the form, or the renderer threw after the page had shown its notice of verification.

## Fix

Shadowing names are removed first. So are comments, because the sanitizer also removed a paragraph that had one and text like `<a`. Any other removal of text by the sanitizer is an exception, and any exception leaves an error message and no notice of verification.

## Cost

A link or rule that refers to such a control by its `id` no longer matches it.

## Test

- "keeps its text, or leaves a notice" in `web/test/page-dropped-markup.test.ts`
- "a guide that cannot be drawn has an error message, and is not marked as verified" in `web/test/page-preview.test.ts`
