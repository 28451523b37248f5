# F83: new readers gave up with endpoints untried

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With three of four replicas stopped, 7 of 600 readers were refused as `unavailable`.

## Cause

Refused connections at five operators counted as shedding, and the limit on rounds ignored the number of endpoints.

## Fix

A round does not count while untried endpoints can still complete a quorum. A shed reader must not try them all, so
native clients and Node.js tell a reset during the handshake, which is how servers shed, from a closed port. A browser
cannot: while no operator replies, it makes at most four such rounds.

## Cost

A shed browser with several URLs for each operator opens up to 40 connections instead of 12. A proxy that resets
connections to a dead server looks overloaded.

## Test

`failover::new_reader_tries_every_endpoint_whatever_two_liars_advise` and
`failover::shed_reader_opens_few_connections_however_many_endpoints_there_are`.
