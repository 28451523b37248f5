# K34: Node.js did not report a reset

## Found by

It was known from earlier work on the project.

## Symptom

In 38 of 5,409 requests the HTTP/2 session reported nothing after a reset. `node.test.ts` hung once.

## Cause

The session consumed the socket natively, so no event reached the transport. The cause of the one hang is unknown.

## Fix

The transport reads the socket itself (F78), and ends the connection on its `end` or `close`.

## Cost

None.

## Test

"fails every request whose connection is reset, without a timeout" in `web/test/http2-transport.test.ts`.
