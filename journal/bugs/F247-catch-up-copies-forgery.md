# F247: a lagging replica copied a forgery

## Found by

An independent model tester, who followed the runbook to break the fix of F95.

## Symptom

Step 1 of the procedure for forgeries printed the forged version as the highest, and an acknowledged import was lost.

## Cause

Once no replica replied, a catch-up took any mirror's head with a high enough number.

## Fix

The rule of F95 now covers every copy from a mirror. The Raft log must name the version by its hash, unless most replicas have no
table, an incomplete mark or a mark above their table.

Waiting for a majority's replies alone was rejected: two lagging replicas of three are one.

## Cost

Such a copy is always a whole snapshot.

## Test

`impaired_links::beside_intact_replicas_a_replica_takes_from_the_mirrors_only_a_version_that_its_log_names`.
