# F139: endless 103 responses stalled a native client

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Two operators made a reader take 1 GB and wait 34 s.

## Cause

h2 queues informational responses without a limit, and one poll could read 8 MB.

## Fix

An informational response ends the connection, and every connection yields after 256 KiB.

## Cost

None measured.

## Test

`informational_response_ends_the_connection` in `crates/core/transport/tests/connection.rs`.
