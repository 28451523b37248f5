# F21: another table's history was accepted

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With the `history.redb` of the previous deployment, `put --as-before` published a value of the old table, and a stale
conditional put succeeded.

## Cause

The file named no table, and a batch was identified by its request numbers alone.

## Fix

The file names its table, and the replica exits if that is another. Each batch is also checked against the table's requests
(F94).

A file of 0.3.0 or 0.2.0 names none. It is bound once the replica has caught up and its mark is complete, and history
requests wait until then. It is refused if it is ahead of that table, or if it has other content for a version that the Raft
log delivers. Where its batches precede a gap, they are compared with another replica's.

Comparing the newest content hashes with the records was proposed, and rejected: the new table is built from the old one's
export, so they match.

## Cost

None in normal operation.

## What remains

Another table's file of 0.3.0 passes if it has the same version for every request number, and ends exactly where the
replica's Raft entries begin. Batches that 0.3.0 has already mixed are removed only where their numbers differ from the
table's.

## Test

`timeline_tests::a_file_of_another_table_is_refused`,
`a_file_of_release_0_3_0_keeps_the_batches_of_its_timeline_and_is_refused_by_another_table`, and
`history_recovery::a_history_file_with_the_same_numbers_and_other_edits_is_replaced_from_the_other_replicas`.
