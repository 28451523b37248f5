# K22: two failed connections refused a new reader

## Found by

It was known from earlier work on the project.

## Symptom

With two operators down, two closed connections to a third refused every new reader within 40 ms.

## Cause

Three operators that failed to connect got two rounds, as in an overload.

## Fix

Unless the reader is being shed (F82), it makes four rounds.

## Cost

With three operators down, the refusal takes about 0.4 s.

## Test

`failover::several_lost_handshakes_beside_two_dead_operators_fail_no_new_reader`, which also compares the traffic of
different keys.
