# F322: a waiting leader exported an old version

## Found by

An independent model tester, who tried to break the fix of F103.

## Symptom

The export lacked an acknowledged correction, and a revoked credential could make it.

## Cause

The leader trusted its own complete mark, although the replicas that had gone on without it had lost their disks.

## Fix

Three intact mirrors must agree with the head, since one of any three has every acknowledged version, and most marks must not be
known to be incomplete.

## Cost

After a failover with five or more mirrors unreachable, there is no export.

## Test

`adoption::a_replica_that_a_lost_majority_left_behind_exports_nothing`.
