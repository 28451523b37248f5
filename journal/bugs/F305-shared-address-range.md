# F305: a proxy in 100.64.0.0/10 was one client

## Found by

An independent model tester. The fix of F62 caused it.

## Symptom

One hundred reports through such a proxy named nobody.

## Cause

The standard library's `is_private` omits the range of RFC 6598.

## Fix

Each connection from that range is a client.

## Cost

None. A proxy with a public address is still one client, as docs/architecture.md says.

## Test

`client_id::tests`.
