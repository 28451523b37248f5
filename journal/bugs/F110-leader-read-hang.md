# F110: a leader whose reads of rows hang keeps leading

## Found by

An independent model tester, on release 0.3.0.

## Symptom

No edit in 60 s from a ready leader.

## Cause

The disk monitor tracked only writes.

## Fix

The store records when each read of a row began, and one that takes over 15 s is a stalled disk. A deadline for planning a version was
rejected: after a relayout, planning can scan the whole table.

## Cost

Two short locks for each read of a row.

## Test

`slow_disks::a_leader_whose_reads_of_rows_hang_transfers_leadership`.
