# F89: a busy Node.js client leaked memory

## Found by

An independent model tester, on release 0.3.0.

## Symptom

The heap grew by 0.9 KB for each lookup.

## Cause

Each end of an operation started another `waitForCloseTime` call, and none settled while the client was busy.

## Fix

At most one call is pending, and it is repeated if an operation has ended since.

## Cost

None.

## Test

"have one pending call for the close time" in `web/test/workers.test.ts`.
