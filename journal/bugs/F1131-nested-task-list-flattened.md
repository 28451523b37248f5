# F1131: a nested task list has no indentation

## Found by

A model tester of release 0.4.0.

## Symptom

A step for diabetics was drawn as one for everybody.

## Cause

A task's item had no margin, and that margin is a list's only indentation.

## Fix

It keeps its margin, and its box takes the position of the marker.

## Cost

None.

## Test

- "is indented in Markdown's task lists, and in a list directly inside a list" in `web/test/page-nesting.test.ts`
