# F1134: a right-to-left range looks like a negative number

## Found by

A model tester of release 0.4.0.

## Symptom

In Arabic, `2 - 8 °C` ended its first line with "- 2".

## Cause

The line broke after the dash, which is then on the left of the first number.

## Fix

Such a dash or plus has a line of its own. At the start of the next line, it would be where Arabic puts the sign of the second number.

## Cost

One more line. `put`, `import` and `preview` already name such text.

## Test

- "draws no dash of a right-to-left range where the sign of its first number would be" in `web/test/page-layout.test.ts`
