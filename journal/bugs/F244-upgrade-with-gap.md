# F244: a replica with a gap was never ready beside replicas of 0.2.0

## Found by

An independent model tester, who followed the upgrade. The fix of F107 caused it.

## Symptom

`/readyz` failed for good, so the rolling upgrade stopped.

## Cause

0.2.0 has no archive route, and its 404 counted as no answer.

## Fix

The 404 means that the replica has no archive.

## Cost

None.

## Test

`history_recovery::a_replica_without_an_archive_route_keeps_no_other_from_becoming_ready`.

The fix and its test were deleted in 0.4.0, whose replicas refuse those older than 0.3.1.
