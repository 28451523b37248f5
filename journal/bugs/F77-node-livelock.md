# F77: a Node.js client timed out at 30 lookups a second

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With edits flowing and no fault, 90% of the lookups timed out.

## Cause

A batch of the decoder waited for the sum of its jobs' deadlines. Newer results raised the floor meanwhile, the queued
lookups repeated, and the next batch was larger.

## Fix

A batch has one margin for preemption and a small cost for each job. The floor rises only after decoding (F74), so a row
behind in the queue cannot overtake one ahead. The script then found 1,510 of 1,510, with a median of 62 ms.

## Cost

None.

## Test

"give a batch of jobs one margin for preemption" in `web/test/workers.test.ts`.
