# F17: an export waits for a hung disk

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An export waited for as long as the former leader's disk hung.

## Cause

The stream had no timeout, and that replica still answered pings.

## Fix

Every reply of the edit API has the transport's stall timeout. A scan that advances without a match sends spaces (F11). The
publisher ends a scan whose client has gone.

## Cost

None.

## Test

`a_reply_times_out_when_it_stops_and_not_when_it_is_long` in `group/large_transfers.rs`.
