# F914: one crash during the move of a replica stops edits

Fixed: a replica [reads the new address from its deployment file](../wrong-server.md). The test is
`moves::a_moved_replica_joins_at_once_and_the_group_survives_the_crash_of_one_that_has_not_restarted`.

## Found by

An independent model tester ([report](../finds/fourteenth-core.md)).

## Symptom

Replica 2 of three had moved, and replica 0 had restarted. Replica 1 crashed before its restart, and no leader was elected until it was back.

## Cause

A replica answers only a sender that it can call back. Replica 1 called the old address, so replica 2 never had its vote bound.

## First attempt

Only the runbook changed. The old address is forwarded to the new one during the move, so the moved replica joins at once, and the
mirrors restart last. No rule changes: both addresses reach one process, which is what the call back checks.

## What that left

Without forwarding, the moved replica counts as down until the others have restarted, as the script shows. Release 0.3.0 survives that crash.

## Rejected

- **Giving the vote bound without a call back.** The bound holds only if the previous process of that index can complete no later majority.
  Replica 1's call back proves that. Without it, replica 1 and a process that still runs at the old address form one majority, and replica 0
  and the moved one another. Both can elect a leader in one term. A failed call back does not tell a stopped process from a partitioned one.
- **Restarting the moved replica last.** A replica that restarts needs both others, and does not reach the new address yet.

## Test of the first attempt

The script was run with a TCP forwarder and the new order, once for each of seven crashes: replica 0 or 1 after the move, each replica after
replica 0's restart, replica 0 after replica 1's, and replica 1 after three mirrors'. An edit succeeded within 5 s each time. The same order
without the forwarder had no edit for 45 s.
