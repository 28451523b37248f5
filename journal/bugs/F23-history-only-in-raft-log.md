# F23: the newest history was only in the Raft log

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After a crash, the runbook's change of the number of replicas erased the history of 10 of 10 acknowledged edits.

## Cause

A batch entered `history.redb` without an fsync, since `raft.redb` had it. The runbook deletes `raft.redb`.

## Fix

A replica fsyncs a batch before it signs the version. In parallel, as before, a crash could leave a signed version without
its batch, and a retry would then acknowledge it.

A replica that discards its log first saves the log's batches as unverified ones (F94).

## Cost

One more fsync on the path of each version, and the history's insertion no longer overlaps the table's. Not measured.

## What remains

A follower stores a batch when it learns of the commit, so the newest one may be in the leader's file alone. The runbook
therefore says to run the whole group before replicas are removed.

## Test

`history_recovery::the_history_needs_no_raft_log_after_a_crash`.
