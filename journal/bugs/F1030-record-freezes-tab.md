# F1030: a small record freezes the tab

## Found by

A model tester of release 0.4.0.

## Symptom

3.9 KB of nested elements in two cells took 50 s. An audit listed others of 64 KiB that took 8 to 12 s.

## Cause

Splitting a row cloned every ancestor for every line. Nothing limited nesting, columns, reopened formatting elements, generated text or the cost of selectors. I also found that each open `details` element fitted all tables again, which took over a minute for 1,400 of them.

## Fix

Rows are not split. complexity.ts refuses a record before its first layout, and sections are fitted once. The [times](../browser-reference.md#time) are with the design.

## Cost

A record past a limit shows an error. `put` and `import` do not check the limits.

## Test

- "is refused with an error message if it exceeds a limit" in `web/test/page-complexity.test.ts`
- "gets no further element for each line of a cell" in `web/test/page-complexity.test.ts`
- "is fitted once, however many of its sections are open" in `web/test/page-complexity.test.ts`
