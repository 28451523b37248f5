# F404: one outdated replica lowers the mirror quorum

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

An edit that survives the loss of all three publisher disks was lost when one survived.

## Cause

One complete mark made the log `Complete`, although the majority that had left this replica behind was lost. An earlier fix asked
for three intact mirrors in that case, which allows for no liar.

## Fix

`Complete` needs a complete mark in every majority of the replicas. Otherwise five intact mirrors, or all seven, must agree. A
Raft log without any version keeps the old rule, because a new table has only one complete mark and no intact mirror.

## Cost

With fewer than half the replicas reachable and complete, a new leader needs five intact mirrors.

## Test

`mirror_tally::tests::one_complete_mark_of_three_needs_five_intact_mirrors`, and the script.
