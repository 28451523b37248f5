# F79: ORIGIN frames broke every client of a process

## Found by

An independent model tester, on release 0.3.0.

## Symptom

The network worker ran out of memory, and all later calls failed.

## Cause

Node.js keeps every origin, nothing bounded a connection's bytes outside replies, and a failed worker was never replaced
for existing clients.

## Fix

The filter of F78 drops the frames, and ends a connection that sends more than its requests allow. A client registers
with a new pair of workers after a failure. The application's thread keeps a copy of its floor and root records for
that. Running operations are not repeated, since a decoder's failure may depend on the key.

## Cost

One message for each new version.

## Test

"ignores a few extension frames" in `web/test/http2-transport.test.ts`. "are replaced after a failure" in
`web/test/workers.test.ts`.
