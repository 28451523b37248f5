# F63: an operator claims versions that one of its shards lacks

## Found by

Two independent model testers, on release 0.3.0.

## Symptom

With five honest operators and one shard 2 s behind, half of the lookups timed out.

## Cause

A status gave the receiving shard's range. The version that all shards held was never a candidate.

## Fix

A status gives the intersection of this shard's range with that of each other shard's most advanced replica, and reports
a stall of any. The oldest version and the stall flag travel in headers of the heartbeat reply, so servers of 0.3.0 can
run beside it. An answer shows that every shard has its version, whatever the heartbeats say.

## Cost

With shards, an operator claims a new version up to one heartbeat, 0.2 s, later.

## Test

`scan_faults::an_operator_claims_only_the_versions_that_its_lagging_shard_has`.
