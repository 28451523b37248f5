# F92: a restore times out after a mass deletion

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After an import had deleted 1.9 million records, the runbook's restore failed after 30 s.

## Cause

One request searched every partition of the key index for every deleted key.

## Fix

From 4,096 keys, each partition is read once instead. Chunks of imports that cannot match are skipped by their batch's
header. The request reports progress as in F14.

The script then passed with 2 million records: the dry run took 148 s with a release build, at a load average of 200 on 32 cores.

## Cost

The publisher holds the deleted keys in memory during that request.

## Test

`a_reply_times_out_when_it_stops_and_not_when_it_is_long` in `group/large_transfers.rs` covers the timeout, and the
reproduction script the size.
