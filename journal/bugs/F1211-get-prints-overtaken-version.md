# F1211: `tpir get` prints a version up to 250 ms after another process with the same floor has printed a higher one

## Found by

A model tester of the clients, on release 0.4.0.

## Symptom

With one relay paused and edits flowing, 2 and 4 of about 110 outputs followed a higher version by over 100 ms.

## Cause

The command waited for outstanding requests after the last check of the floor.

## Fix

The wait now comes between the verification and that check, where `Client::get` decodes, so an overtaken row is fetched again. No row is parsed before the close, and nothing on the network depends on the key.

Parsing, ranking and printing still follow the check, as the caller's own code does with the library. A further check after them lost: its refusal or repetition would depend on their duration, and so on the key.

## Cost

While a request hangs and other processes raise the floor, a run may repeat its query and the wait. The close follows the floor's update instead of preceding it.

## Test

- `row_that_another_process_overtakes_during_the_wait_before_a_close_is_fetched_again` in `crates/client/client/tests/simulation/floor_sharing.rs`
- `search_before_a_close_ends_with_an_interval_and_checks_the_floor_last` in `crates/client/client/tests/simulation/floor_sharing.rs`
