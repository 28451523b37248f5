# F78: one operator aborted a Node.js process

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An invalid ALTSVC frame and a PRIORITY frame of the wrong length failed an assertion in nghttp2 1.61.

## Cause

`node:http2` read an untrusted server's bytes directly.

## Fix

`FrameFilter` sits between the TLS socket and the session. It checks each frame's length, and drops the types that a
client may ignore. Requiring a newer Node.js would have broken the documented version 20.

## Cost

Replies pass through JavaScript once more.

## Test

"survives an invalid frame that is followed by one of the wrong length" in `web/test/http2-transport.test.ts`.
