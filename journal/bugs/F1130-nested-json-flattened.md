# F1130: nested JSON objects are drawn flat

## Found by

A model tester of release 0.4.0.

## Symptom

A general daily maximum stood under "renal impairment".

## Cause

Nothing indented an object from the third level on.

## Fix

Each has an indentation and a line beside it.

## Cost

Deep values have less width.

## Test

- "is indented in JSON at every level below the second" in `web/test/page-nesting.test.ts`
