# K24: a saturated link causes timeouts

## Found by

The developers, on separate hosts. It is fixed for new readers, and much reduced but open for warm clients.

## Symptom

Seven scan servers each had 12 Mbit/s behind a user-space link, which carries about 52 new browsers a second, and were offered
150. With a queue of 50 ms, 0.3.0 did not collapse at 20 Mbit/s. With one of 2 s, the p99 of answers was near the timeout of
10 s, and lookups timed out.

## Cause

A new connection's smoothed round trip is still that of its handshake, so the least sample hid a growing queue. Shedding
removed the samples, so the gate reopened onto a full link. After 4 s, the queue became the base round trip.

## Fix

Every TCP handshake is a sample, also of a connection that is shed, and a first visit gives no other. The base is measured
again only once the delivered rate has halved. The queue counts once in a connection's age, so operators agree on its rank.

| 2 s of queue, 50 ms round trip | Timeouts | Goodput/s | p99 of answers |
|---|---|---|---|
| 0.3.0, two runs | 8, 4 | 27 to 34 | 9.6 s in the first |
| Now, three runs | 0 | 35 to 42 | 3.1 and 3.6 s in the first two |

## Attempts

In the first form, clients that were 130 ms farther away than the base kept a server shedding after an overload, since
their handshakes never stopped. A delay above 40 ms now also leads to a new base while the server sheds.

## Cost

Ten distant new readers within 500 ms, with no nearer one, can look like a queue. It was 125 ms.

`tpir-harness overload` ran once for each build, on four shared cores instead of the eight idle ones that it needs. With seven
operators the goodput was 81% of the peak (0.3.0: 79%), and recovery took 3 s (1 s). With five, both builds failed: 75% (67%), and
no recovery within 15 s. On eight reserved cores of a busy host, five passed with 82% and recovery in 1 s. Seven failed, because
a goodput of 140% showed that their peak had been underestimated. The cores' speed must have changed: five operators then peaked at 1,367/s, and seven at 1,125.

## Warm clients

They timed out as in 0.3.0, since the queue overflowed before a refusal or advice could pass it. The server now samples the round trips
of its sending sockets, bounded by the time of each reply's first acknowledgment. Once those of ten clients, and of all that it samples, have grown by
the delay that starts shedding, it paces its replies as it does after losses. `long_queue_sets_a_limit_before_any_loss` tests the limit.

| Timeouts in each run, on a busy host | Warm clients | New browsers |
|---|---|---|
| Before | 900, with recovery after 11 s | 0 |
| The controller uses those samples, without pacing | 58, 51 | 0, 2 |
| With pacing by the controller's delay, which distant clients can raise | 0 | 0 |
| With pacing by each socket's own growth | 0, 0 | 36, 0 |
| Chosen: that pacing, and the controller's samples unchanged | 6, 18, 0, with recovery after 1 s | 0; two runs were void, with a late generator |

## What remains

Up to 1% of the warm clients' refusals were still timeouts.

Clients that start together at a round trip of 300 ms send their first second of queries at once. The link then loses most
packets, and the server sheds for several seconds: 183 of 1,446 lookups in one run. At 75% of the capacity, two of four runs at a round trip of 10 ms had
refusals too, so that script's control can fail. The separate hosts were not measured again.

## Test

`gate::tests`, `shedding_ends_if_the_clients_that_remain_after_an_overload_are_farther_away`, and the scripts `servers/k24_*`.
