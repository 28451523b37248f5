# F91: a slow import starves its own requests

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With lowered pacing, an import exited 3 after 600 s on a healthy cluster.

## Cause

Forty open requests made the queue longer than the publisher's 20 s timeout, and each retry went to its end.

## Fix

The request window of F15. A reservation is also repeated for as long as the table grows.

## Cost

See F15.

## Test

`no_request_waits_10_s_behind_others_and_a_fast_publisher_gets_a_full_window` in `import/window.rs` simulates a queue. The
reproduction script confirms it on a cluster.
