# F1132: headings of the third rank and below look alike

## Found by

A model tester of release 0.4.0.

## Symptom

A subsection could not be told from the next section.

## Cause

Only two ranks had a size.

## Fix

Each rank has its own size and style. An HTML record has the browser's default sizes.

## Cost

None.

## Test

- "has a smaller heading at each level" in `web/test/page-nesting.test.ts`
