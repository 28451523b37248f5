# F7: a revert misses a stopped import's last version

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A revert right after an import was interrupted exited 0 and left thousands of its rows.

## Cause

The revert planned on the newest committed version while the sequencer was committing more of the import.

## Fix

The first page passes a barrier through the sequencer's queue. After the last page there is another, and the reply has a
cursor if the import has grown. A key listing passes the barrier too, so that an import sees all of an interrupted one.

## Cost

One turn of the sequencer at the start of an import, and two in a revert.

## Test

`a_revert_right_after_a_killed_import_leaves_none_of_its_rows` in `cluster/reverts.rs`. The bug is a race, so the test makes
three attempts.
