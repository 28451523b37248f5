# K12: the page accepted late results

## Found by

It was known from earlier work on the project.

## Symptom

Decoding and ranking could delay the page's next request. In strict mode a refusal depended on the term.

## Cause

The page waived the deadline, because a reader repeats a refused request.

## Fix

The page uses hard deadlines that are 100 ms longer, and results reach its thread before them (F76).

The second half cannot be fixed. Work whose time depends on the term can always miss a fixed deadline on a slow enough
device, and the device must then either wait or refuse. The traffic is the same either way until the reader acts.
Rendering precedes the reader's next action for the same reason as reading does.

## Cost

0.1 s for a guide and 0.2 s for a search.

## Test

"ends at the deadline if the ranking is late" in `web/test/timing.test.ts` covers the strict mode that the page now
uses.
