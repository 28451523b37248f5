# F82: one liar's advice ended the search for a live replica

## Found by

An independent model tester, on release 0.3.0.

## Symptom

11 to 40% of new readers were refused when honest operators had dead replicas.

## Cause

The overload advice of any one operator cut the head rounds from six to two.

## Fix

A reader counts as shed only if three operators advise overload or reset its handshakes, and four if another is healthy.
See F83.

The first rule required that no operator be healthy. Servers end an overload at different moments, so readers at the
boundary kept retrying, and `service_is_normal_within_two_seconds_of_a_pause_or_an_outage` had one refusal.

## Cost

None.

## Test

`failover::new_reader_tries_every_endpoint_whatever_two_liars_advise`, which also compares the traffic of different
keys.
