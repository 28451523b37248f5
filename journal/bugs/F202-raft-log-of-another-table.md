# F202: another table's Raft log replaced the healthy ones

## Found by

An independent model tester, who tried to break the fix of F20.

## Symptom

After one follower was restored from the previous deployment's backup, no edit was acknowledged again.

## Cause

Logs are ranked by their versions, and neither a log nor a request named its table.

## Fix

The log stores its table's id, or takes it from its entries, and a replica exits on another. Requests carry the id too, for a
replica of the previous deployment that still runs.

A log of 0.3.0 that holds no version at all, as just after a snapshot, cannot be attributed.

## Cost

None.

## Test

`storage_tests::the_log_of_another_table_is_refused_and_kept`.
