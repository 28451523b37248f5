# Drawing values as they are written

## Problem

At df4192e the page drew `4 000 mg` as `mg 000 4` in an Arabic line, drew `+ 2.5` and `- 2.5` as the same bullet, dropped
`*` beside a bracket, and cut `12500.` and a table's `1000 mg` at the edge of a 390-pixel screen. The earlier tests mostly
compared the document's text, which was right for the reordered values. `web/test/page-values.test.ts` reads positions.

## Decisions

Only the chosen options were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Order of a value | Empty marker elements whose generated content is an isolate and an override | `<bdi>` cannot span `**2** x 500 mg` and does not order Arabic-Indic digit groups. Control characters in the text would be copied. |
| Latin words in a left-to-right line | Left-to-right marks around the isolate | A bare isolate is neutral, so two Arabic drug names around `500 mg or` would swap. |
| `- 2.5`: bullet or sign | Draw the marker as written | Any guess loses a sign or invents one. |
| Wide tables | Labelled fields, chosen by measured width | A scroll shadow still shows `100` for `1000 mg`. |
| Phone numbers | Only after a label, or in a field named as a phone | Doses and identifiers have the same shapes. |

## Wrong guesses

The property test found three faults that the examples missed, the last two only beyond the 24 committed seeds. Those two
have examples now, and 300 seeds (at least 7,200 values) pass in Chromium and Firefox.

- With `unicode-bidi: plaintext`, Chromium gives a line without letters its container's direction.
- In Chromium, Arabic letters in one line reorder the digit groups at the start of the next.
- The sign in `+ **2.5**` was still a list marker.

The first Undo test passed on df4192e: it erased one character. Undo restores text only if a deletion removed it.

## Cost

Parsing, rendering and layout in Chromium at 390 pixels; median of five, on a shared host, before the last two fixes.

| Value | df4192e | After |
|---|---|---|
| 4 KB of the failing inputs | 43 ms | 42 ms |
| 71 KB of them | 376 ms | 535 ms |
| One Arabic line of 62 KB with 2,200 doses | 138 ms | 267 ms |

The compressed script grew from 47.1 to 50.2 KB.

## Rules and constants of release 0.4.0

### Right-to-left text

So does a phone number of seven or more digits, if it has three groups or starts with `+` or `0`.
  A directional mark, or the edge of an element with a direction, has no effect inside such a value unless a space is beside it.
