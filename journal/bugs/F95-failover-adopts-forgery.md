# F95: a failover makes a forgery permanent (also K7)

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Stopping the leader first, in the procedure for forgeries, made its successor adopt the forged table and sign on it.

## Cause

A new leader pulled any newer signed version, although its complete log and marks showed that the group had never signed it.

## Fix

It adopts only if the head is not the log's newest version, a replica's mark is above it, or most marks are incomplete. Otherwise it
neither adopts nor signs. An empty replica collects its vote bound before it copies the table, and tries every replica before a mirror.

What is left of K7 cannot be fixed. In one execution, the owner signs version v + 1 and then loses every publisher disk. In the other, a
thief signs v + 1 with the same valid key, and the same disks are lost. The leader sees the same files and replies, and must adopt in the first.

## Cost

After a block-level rollback of every replica, edits wait until the owner deletes the marks. The fault harness takes that step.

## Test

`adoption::a_newer_version_is_adopted_only_once_the_replicas_files_show_a_loss`.
