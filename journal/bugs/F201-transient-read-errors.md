# F201: transient read errors deleted every replica's history

## Found by

An independent model tester, who tried to break the fixes of F34 and F105. Release 0.3.0 does not have it.

## Symptom

After 5 s of EIO on storage that all replicas share, `tpir revert` found no import, although no byte had changed.

## Cause

The scrub ended each replica, and the restart deleted the file that it could not read, without knowing of another copy.

## Fix

Nothing is deleted before its replacement is complete, as for the table. The file is renamed, and serves as one more peer whenever it
opens. A start at which a new file fails too replaces neither the history nor the Raft log, which also keeps a restart loop from
piling up files.

The migration's test of power losses then showed that a half-created file was quarantined too. A new history now gets its name by rename.

Simply moving the file back was rejected: it would lose the batches that arrived meanwhile.

## Cost

Disk space for two histories during a copy. If the disk fills while a peer delivers, the damaged file is deleted.

## Test

`history_recovery::a_history_that_every_replica_failed_to_read_returns_once_one_file_is_readable` and
`unreadable_sector::a_replica_replaces_no_file_while_every_read_fails`.
