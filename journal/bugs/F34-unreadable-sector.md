# F34: an unreadable sector stopped every start

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With one bad sector in `raft.redb`, `history.redb` or the high-water mark, the node never started.

## Cause

Only the table's store counted EIO as damage.

## Fix

The backend of all redb files reports EIO on a read as damage (K32). Counting every EIO at opening would also have deleted a
file after a failed write. An unreadable slot of the mark counts as a damaged one.

## Cost

None.

## Test

`unreadable_sector::a_replica_replaces_each_file_that_has_an_unreadable_sector`.
