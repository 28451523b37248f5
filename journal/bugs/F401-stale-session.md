# F401: a paused leader resumes its session after the others were restored

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

Stale reads, a revoked credential that exports, and no further edit.

## Cause

A leader compared its head with the mirrors only when its session began. Restored replicas have forgotten the later term, and
confirm the old one.

## Fix

Every starting replica asks for the vote bound before it answers Raft. Before a leader replies, it has a majority confirm its
term, or else ends its session. The rule uses no clock, since that of a paused virtual machine may stand still.

## Cost

A replica that starts while its leader lacks a majority waits up to three leases (2.7 s) longer, and the leader begins an epoch.

## Test

`failover::a_leader_begins_a_new_epoch_when_a_majority_rejoins`, and the script.
