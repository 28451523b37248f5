# F30: an empty replica asks only the replica whose disk hangs

## Found by

An independent model tester, on release 0.3.0.

## Symptom

No table after 100 s.

## Cause

Each attempt took the first replica that answered a head request, and tried mirrors only if none did.

## Fix

Each replica is tried once, then a mirror, and then the round starts again.

## Cost

A hung source costs one stall timeout.

## Test

`impaired_links::an_empty_replica_turns_to_the_mirrors_when_every_replica_fails_to_deliver`.
