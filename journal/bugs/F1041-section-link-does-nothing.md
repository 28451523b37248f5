# F1041: a link to a section does nothing

## Found by

A model tester of release 0.4.0.

## Symptom

A table of contents from GitHub's Markdown or Word's HTML had no effect.

## Cause

Headings had no `id`, and the sanitizer dropped `name`.

## Fix

An anchor's name becomes its `id`. A fragment without a target is compared with GitHub's fragment for each heading. Closed sections around the target are opened.

## Cost

None.

## Test

- "follows a link to a section by its id, its anchor's name or GitHub's fragment" in `web/test/page-html.test.ts`
