# K24: a saturated link causes timeouts

## Found by

The developers, on separate hosts. It is fixed for new readers, and open for warm clients.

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
a goodput of 140% showed that their peak had been underestimated.

## What remains

Warm clients behind that queue time out as in 0.3.0: 617 and 404 timeouts in one run of each, and no recovery within 10 s. The
likely cause is that a round trip is read when a request arrives, and so describes the previous reply.

One attempt sampled the sending sockets instead, and bounded each smoothed round trip by the time of the reply's first acknowledgment.
In one run each, warm clients' timeouts fell from 900 to 34 and recovery from 11 to 5 s, but new browsers had 1,672 timeouts, so it
was not kept. It probably took the TCP handshake, which `tcpi_delivered` counts, for that first acknowledgment. With that corrected,
two runs had 58 and 51 timeouts of warm clients, and 0 and 2 of new browsers.

Clients that start together at a round trip of 300 ms send their first second of queries at once. The link then loses most
packets, and the server sheds for several seconds. At 75% of the capacity, two of four runs at a round trip of 10 ms had
refusals too, so that script's control can fail. The separate hosts were not measured again.

## Test

`gate::tests`, `shedding_ends_if_the_clients_that_remain_after_an_overload_are_farther_away`, and the scripts `servers/k24_*`.
