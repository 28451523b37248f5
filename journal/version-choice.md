# Version choice and order of return

## Problem

An attempt names one version and needs five correct answers at it. Operators lag by different amounts, and two of them
may claim any range. With two liars, only a version that all five honest operators serve can succeed.

All figures are from the seeded simulation in `crates/client/client/tests/simulation`, in virtual time: 5 versions/s, 10 ms
round trips, 60 ms queries. Each alternative was a one-line change to the client at commit 858c398.

## Choosing the version

`two_liars_with_any_fixed_strategy_fail_no_lookup` runs 2,352 lookups: 7 false claims x 14 behaviours x honest lags of
up to 0, 1, 5 and 20 s.

| Rule | Refused | Mean attempts | Mean latency | Worst |
|---|---|---|---|---|
| Most claims, then newest; chosen again from the current claims after each failure | 92 | 2.57 | 1,373 ms | 30 s |
| Newest manifest; fixed candidates | 0 | 2.85 | 496 ms | 8.9 s |
| Newest with five claims; fixed candidates | 0 | 1.23 | 118 ms | 2.5 s |
| **Most claims, then newest; fixed candidates** | 0 | 1.13 | 102 ms | 1.2 s |

The first rule is the obvious one, and it fails. Liars claim only a version that is about to expire, or one that four
honest operators have. It gets more claims than the version that the honest five share, and for every retry there is a
new such version. Fixing one candidate per operator until all have been tried removes the liars' next move.

A shorter stall timeout later cut the worst case to 0.4 s (`retry.md`).

Ending the head round at the fifth reply made no difference against liars (1.14 attempts). It failed
`lagging_operators_are_queried_at_a_version_that_all_seven_serve`: a version that only five serve leaves no spare
answer. So the last two heads get a grace period of up to 25 ms.

Not solved: liars that answer correctly can raise a client's floor above two lagging honest operators and then stop
answering. The next lookup waits out the lag. The client cannot tell those liars from honest operators, so the default
timeout is 30 s.

## A stopped mirror

Its scan servers keep their last version for the 30 s of their lease, and the other six still serve that version. "Most
claims" therefore chose it, and every edit stayed invisible for 30 s.

| Rule | Worst case against two liars |
|---|---|
| Count at most six claims | 12.5 s, 16 attempts |
| The same, until an attempt fails | 11.5 s, 15 attempts |
| **A scan server reports that its feed has stalled, and then counts only towards the five** | Unchanged, since no honest server reports it |

I first wanted a rule that needs no new field. But version numbers cannot tell a stopped operator from a lagging one,
and passing over a lagging one lets liars raise the floor above it. A server reports a stall when a poll fails, when no
reply has come for 2.5 s, and when its mirror has no head or has heard from no source for 2.5 s.

## Concurrent lookups and the floor

A result at version v + 1 raises the floor, and every lookup still running at v must repeat.
`concurrent_lookups_are_rarely_overtaken_by_the_floor` runs 4,000 lookups at 1,000/s on one floor, with each reply
taking 40 to 240 ms.

| Rule | Repeated attempts | p50 | p99 |
|---|---|---|---|
| Return at once | 1,615 | 175 ms | 719 ms |
| **Hold a result while lookups at lower versions run, for up to twice its latency** | 0 | 175 ms | 226 ms |

Holding costs no visible latency, because the lookups that a result waits for started before it. The bound keeps one
stalled lookup from delaying the rest.

A waiting lookup polls every 3 ms. Wakers would be exact, but every driver, the browser's included, would need to route
events between lookups.

## Rules and constants of release 0.4.0

### Version choice

After a failed full query the client takes the next candidate from the same list, and builds a new list only when none is
left. The slowest honest operator's version is on the list and all honest operators serve it, so false claims cost
attempts but cannot make the lookup fail. If no version has five claims, the client repeats the head round. After either failure it
takes the oldest candidate first, which a lagging operator reaches soonest.

While a lookup waits for the metadata of its first choice, it takes a newer version's if as many operators serve that. Lookups
that have waited for a version, or for 500 ms after leaving the client's queue, query 16 at a time at first. That limit
grows to 128, and starts again whenever three operators advise a delay above 120 ms. A lookup that has used half of its timeout always
has the higher limit. Both apply to each 75 ms of the round trip, up to 600 ms.

### Order of results

An operation that the floor could starve has a *reservation*: results that verify later wait for it, until 1/32 of their own
timeout remains. A search always has one. A lookup takes one when five operators fail to serve it a version, or when it is overtaken
after 2 s. A reservation lapses if its operation is not polled.

A result that has waited for over 2 s also waits for the lookups that have begun to await a lagging operator meanwhile, and so on until one
wait is shorter. A search restarts if the floor has passed its version.

Once a result stops waiting, so do all at lower versions. They return one version at a time, each after an update of the stored floor.
A result waits for lower ones that have verified until at most 2 s after its own timeout.
While a result has waited for over 200 ms, new lookups and searches use the highest waiting version, until the floor reaches it or for 5 s.
As many operators must serve it as serve the newest.

Processes and tabs that share a floor read each other's reservations every 25 ms. A client exports them only after another has
overtaken it or has exported its own, and only while five operators have replied within 5 s. An export lapses after 5 s.
A lookup then takes a reservation when its second attempt is
overtaken, and a result also waits up to 15 s for the overtaken client's other lookups. The order rests on the stored floor alone, so
a lost export costs only a repetition.

A client of release 0.3.0, or with a custom store that lacks `exchangeReservations`, waits for nobody. For 5 s after such a client has
overtaken an operation, no result waits for a reservation of its own client, and no deadline allows for suspensions. A slow search
beside it can time out.
