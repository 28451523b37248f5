# F87: a reader stayed on a stalled replica

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Half of the readers waited 27 s beside a current replica.

## Cause

A reply with a stalled feed counted as serving, and rounds without a common version never changed the endpoint.

## Fix

An endpoint is `Lagging` if three operators have a version that it lacks, and either its feed has stalled or the lookup
needs that version. Treating every stalled feed as draining was rejected: all feeds stall while the publisher is down,
and every reader would then connect to every replica.

## Cost

None.

## Test

`failover::reader_leaves_a_replica_that_is_below_its_floor`, which also compares the traffic of different keys, and
`failover::reader_keeps_its_replicas_while_every_feed_is_stalled`.
