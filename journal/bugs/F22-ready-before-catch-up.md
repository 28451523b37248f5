# F22: a restored replica was ready before it had caught up

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Restoring each replica in turn, and waiting for `/readyz`, lost the history of over 1,300 acknowledged requests.

## Cause

Any table and a Raft log at the vote bound made a replica ready. The history had no gap relative to that old table.

## Fix

Once a replica is electable, it waits until it has applied its log. It then fixes a target once: the highest of the committed
version, its mark and its acknowledgment. It is ready when the table has that version and the history has no gap at it, other
than those that every replica has (F107).

History requests no longer rely on a flag that could be 100 ms old. Each compares its own gaps with those that have been
asked for.

## Cost

A replica is ready only after a leader has been elected.

## Test

`history_recovery::a_restored_replica_is_ready_only_with_every_acknowledged_version_and_its_history`.
