# K14: a cancelled request might still be sent

## Found by

It was known from earlier work on the project. It was never reproduced.

## Symptom

By reading: a share that was queued when its operator was removed could leave later.

## Cause

h2 sends what is queued on an unopened stream. The native transport had already stopped queueing a body there, and has
tests for a stream limit and a full socket.

## Fix

The Node.js transport creates a stream only after the handshake, and checks the cancellation first. Bytes that the
socket has already accepted count as sent. A browser's queue is its own; the client aborts the `fetch`.

## Cost

None.

## Test

"never sends a request that is cancelled during the handshake or behind the stream limit" in
`web/test/http2-transport.test.ts`.
