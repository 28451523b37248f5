# T4: the controller oscillates if advice is older than a round trip

## Found by

A model reviewer, who restored the workload of a weakened test.

## Symptom

With a round trip of 20 ms and advice that is 300 ms old, a simulated link's delay reached 1.6 s, against a limit of 0.8 s.

## Cause

A link's delay is known only after it has passed. The drain time allowed for the base round trip, but not for that lag.

## Fix

The drain time includes the longest link delay of the last 4 s, up to `max_backlog_ms`.

## Attempts

Adding the current delay without a bound also passed, but on real processes a long queue then drained more slowly. Adding it
to the bounded round trip left 1.15 s. Half of the chosen term misses the limit narrowly, at 808 ms.

## Cost

None that two alternated pairs of runs on a 12 Mbit/s link could show. The oscillation itself was seen only in the simulation.

## Test

`load_controller::tests::overload_is_controlled_if_feedback_is_slower_than_the_round_trip`.
