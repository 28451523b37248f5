# F133: two dead names stopped a Node.js reader

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With two operators' name servers down, 8 of 12 new readers were refused.

## Cause

libuv runs two `getaddrinfo` calls at a time and cannot cancel them.

## Fix

The client makes one such call at a time. After 250 ms it also asks the name servers directly with c-ares. The system
goes first, so that a hosts file still applies.

## Cost

Up to 250 ms for a name behind a slow one.

## Test

"resolves a name while the system's resolver waits for dead ones" in `web/test/http2-transport.test.ts`.
