# F107: a failed request meant that no replica had the history

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After a 3 s network fault, a replica with a new disk was ready while it lacked 47 of 60 requests.

## Cause

The copy treated an error like an empty reply.

## Fix

A gap counts as lost only once every other replica, with a table that reaches the gap's end, has replied that it lacks it.
That is stored, so a later start does not wait for a dead replica. History requests go ahead once all were asked, and name
the gap.

The first version also took a reply that added nothing for an empty one. That happens when the Raft log delivers the same batches
meanwhile, and the reproduction showed it. A search now starts again if the gaps have changed.

## Cost

A replica with a new gap is not ready while another is unreachable. After the upgrade that includes an old gap, once. Edits
do not depend on it.

## Test

`history_recovery::a_replica_is_not_ready_while_a_stopped_one_may_have_its_missing_history` and
`a_gap_that_every_replica_has_delays_no_later_start`.
