# F1274: paused relays made a busy client's lookups time out

Found by the fault campaign, in relayed seeds 141 and 150. The new rules for relays (F1060 to F1070) caused it.

## Symptom

Both relays pause for 4.4 s, and the lookups' timeout is 5 s. Hundreds of lookups were refused, and over a thousand took more than 5 s.

## Experiment

The first episode of seed 141, on eight cores, with clients and servers of two builds:

| Client | Servers with K151's fix alone | Servers with all fixes |
|---|---|---|
| K151's fix alone | Passed 3 of 3 | Passed 2 of 2 |
| With the new rules | Failed 2 of 2 | Failed 2 of 2 |
| With the first change below | | Failed 2 of 2, and seed 150 once |
| With both, and the fixes of F1192 to F1195 | | Passed 2 of 2, and seed 150 once |

## Causes

1. The relay in use ran out of its half of the timeout before the 3 s after which probed relays count as silent. The lookup then queried the second paused relay, and went direct when all relay time was used, which
   recorded no outage. Every later lookup repeated that. The first guess was that this was the whole cause.
2. Each late poll postponed the relay's deadline, as if the client had been suspended. A waiting lookup polls often, and a busy thread's timers are about 10 ms late each time, so 2.5 s became almost 4.

## Fix

A relay that has ignored probes for as long as it would be given next fails together with the one in use. Only a poll that is over 100 ms late postpones the timers.

## Test

`with_a_short_timeout_paused_relays_delay_only_the_first_lookup`, and those seeds.
