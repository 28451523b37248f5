# F302: shards that advertise one name were one peer

## Found by

An independent model tester, beside the fix of F64.

## Symptom

A replica with a name of its own stayed unready beside two shards that advertise one DNS name.

## Cause

F64 resolved only the seeds. The replica took their addresses for aliases of the shared name, and kept one connection to that.

## Fix

Every peer's name is resolved to all of its addresses. A server that has several is counted once, by its instance id.

## Cost

One resolution for each name every 2 s. A new address of a peer is found up to 2 s later.

## Test

`scan_discovery::a_new_replica_and_a_suspension_reach_every_shard_that_advertises_one_dns_name`.
