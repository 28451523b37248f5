# K20: silent replicas raised the tail latency

## Found by

It was known from earlier work on the project.

## Symptom

With one of three replicas silent at each operator, `tpir get` had a p99 of 1.05 s.

## Cause

A resend moved the client to its endpoint before that had replied, so queries could go to a silent replica. `tpir get`
also waited for the silent ones until a whole second had passed.

## Fix

The client moves only to an endpoint that has replied, and a resend prefers one that is not already awaited. The command
line closes on a grid of 250 ms, as Node.js does.

## Cost

None.

## Test

`failover::first_query_goes_to_a_replica_that_has_replied`, which also compares the traffic of different keys.

## Three silent members

Seed 14 of the fault campaign later timed out one lookup whose quorum had met three paused replicas. Without a third answer
it had no measure of lateness, and waited for the idle timeout of 10 s. Such an attempt now ends once three operators have
answered queries that its client sent 1 s later. A client with no other lookup still waits, because it cannot tell this from
load. The test is `failover::attempt_without_a_third_answer_ends_once_much_later_queries_are_answered`, which also compares
the traffic of different keys.
