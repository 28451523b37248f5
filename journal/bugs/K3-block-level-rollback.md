# K3: rolled-back publishers and three empty mirrors lose an edit

## Found by

An earlier review; an independent model tester then showed it on release 0.3.0.

## Symptom

Version 203 read "corrected", and after the rollback "old".

## Cause

A mark that is rolled back with its volume stays complete, and any five mirrors then sufficed.

## Fix

A leader whose process has seen no leader, or most of whose replicas have incomplete marks, needs three intact mirrors among the five, or all
seven. One of any three holds every acknowledged version.

The first attempt required five intact mirrors when most marks were incomplete. That stopped edits after a failover in the first 500 ms of
a group, with two operators down and one mirror disk lost.

The rest cannot be fixed without giving up B5. Five mirrors reply with version v: four say that they are intact, one is empty, two are down.
Either the replicas restarted at v, and lookups need a leader to confirm the empty mirror; or they were rolled back after v + 1 was
acknowledged by the two absent mirrors, the empty one and two liars. The same holds without liars for a rollback to before the first edit,
which looks like a first start.

## Cost

After a restart of all replicas with three lost mirror disks and an operator down, edits wait for that operator or the override.

## Test

`adoption::after_a_cold_start_three_empty_mirrors_do_not_complete_a_quorum`, and the model's
`restoring_every_publisher_host_after_the_first_edit_tolerates_three_lost_mirror_disks`.
