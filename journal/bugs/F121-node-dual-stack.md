# F121: Node.js refused lookups over a slow link to dual-stack names

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With a round trip of 300 ms and no IPv6 route, every lookup was `unavailable`.

## Cause

`autoSelectFamily` cancels an attempt after 250 ms.

## Fix

`dial.ts` races the addresses as the native client does, and keeps earlier attempts.

## Cost

None.

## Test

"keeps a slow connection attempt while it tries the next address" in `web/test/http2-transport.test.ts`.
