# F1217: A footnote or a line such as `[Adults]: 500mg` vanishes from a Markdown guide

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

A footnote vanished if its reference had another case or stood in HTML. A repeated label showed the adults' note for the children's reference. `[Adults]: 500mg` vanished if `[Adults]` occurred anywhere, and `[Days]: Mon:5mg` counted as a URL.

## Cause

A regular expression on the source guessed which definitions the parser would use.

## Fix

The parser's own results decide, in `definitions.ts`. A footnote without a reference, or with a repeated label, stays in place. A definition without a URL or path stays visible unless an image or an explicit reference uses it. `[Fever]: fever` and `[Adults]: 500mg` have the same syntax, so with `[Fever]` the link works and the line is shown. A test for digits lost: it would hide `[Children]: never`.

## Cost

Three examples of the CommonMark specification gain a visible line, and a repeated footnote differs from GitHub.

## Test

- `hides a definition without a URL only if a link names its label explicitly` in `web/test/page-markdown.test.ts`
- `shows every footnote, and refers to none whose label is repeated` in `web/test/page-markdown.test.ts`
