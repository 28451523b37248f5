# F132: forked workers reused the TLS keystream

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Two children used their parent's client. The XOR of their ciphertexts was the XOR of their row selectors.

## Cause

The children inherited the connections, with keys and sequence numbers.

## Fix

Connections belong to one process and runtime. A connection's task also stops for good in any other process, so that an
inherited runtime sends no ping with those keys.

## Cost

One `getpid` for each poll of a connection.

## Test

`check_forked_child_opens_its_own_connection` in `crates/client/client/tests/connections.rs`.
