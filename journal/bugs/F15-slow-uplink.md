# F15: an import never ends on a slow uplink

## Found by

An independent model tester, on release 0.3.0.

## Symptom

At 2 Mbit/s an import uploaded its rows several times over and exited 3.

## Cause

Forty bodies shared one connection, and the publisher drops one that receives nothing for 10 s.

## Fix

An import starts with one open request. It adds one for each reply within 4 s, and halves the number after one that took
over 8 s. A large upload times out only if it stops moving.

## Cost

A small import takes a few more round trips.

## Test

`no_request_waits_10_s_behind_others_and_a_fast_publisher_gets_a_full_window` in `import/window.rs` simulates a queue. The
reproduction script confirms it on a cluster.
