# F80: one operator exhausted a Node.js reader's descriptors

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A server that sent GOAWAY and kept its side open leaked a socket for each connection.

## Cause

Node.js only half-closes the socket of a closed session, and the transport forgot it.

## Fix

`Http2Connection` owns the socket, destroys it after the last request, and counts towards the operator's 16 connections
until then.

## Cost

None.

## Test

"frees the socket of a server that sends GOAWAY and keeps its side open" in `web/test/http2-transport.test.ts`.
