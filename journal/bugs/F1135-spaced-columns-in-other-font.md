# F1135: columns of spaces depend on a font that the page lacks

## Found by

It is the remainder of K119.

## Symptom

A heading with `text-transform: uppercase`, or in a font with other proportions, is wider or narrower on the page. A dose that spaces
put below it is then below its neighbour. The lines have a frame.

## Cause

The record declares no columns, only widths of text. The page names no font, because a system may download it, and draws no capitals from CSS,
because `µg` would look like `MG`. It does not know the author's tab stops.

## Why it is open

A converter can produce the bytes of a correct record with the dose in another column, so no rule separates the two. Withholding all such
rows would also hide correct doses and prose with typed spaces. See [the earlier attempts](../record-css.md#what-a-row-of-spaces-declares).

## Test

"known bug: have a dose below another heading if CSS changes the widths of letters" in `web/test/page-spaced-rows.test.ts` asserts the faulty behaviour.
