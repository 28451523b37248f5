# F90: `close` ignored `timeoutMs`

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With two paused operators and a timeout of 2 s, `close` took 10 s.

## Cause

It waited for every request, and a request's own timeout is at least 10 s.

## Fix

`ActivityTracker` waits for outstanding requests until the timeout has passed since the last operation. Capping each
request at its lookup's deadline was rejected: a request sent just before it would mark a healthy endpoint as failed.

## Cost

None.

## Test

"close without waiting out the requests to silent operators" in `web/test/workers.test.ts`.
