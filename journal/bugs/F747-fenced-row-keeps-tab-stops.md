# F747: fenced row keeps tab stops

## Found by

An independent model tester.

## Symptom

Inside a code fence, the page can draw a row that is detached from its table below another heading.

## Cause

The fix of F709 caused it. See the [tester's report](../finds/eleventh-page-and-search.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`page/fenced_row_keeps_tab_stops.mjs`, as an expected failure.
