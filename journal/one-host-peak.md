# The peak on one host

## Problem

With 2M x 4 KB and every role on 32 Zen 5 vCPUs, release 0.4.0 held p99 <= 250 ms up to 2,000 new browsers a second, and refused some at 2,500 with 23% of the CPU idle (F1081). The goal is 1.5 times that peak.

One lookup in ten has a stalled reply and needs a second pass, so p99 is about two passes and 45 ms. A pass may therefore take about 95 ms, and it is the pass that has to get shorter.

`experiments/shared-host-pacing/` has the scripts. All loads are new browsers through two relays with stalls, 30,000 edits an hour and 50,000 Zipf keys. No answer was wrong in any run.

## The result: the goal is not shown

The only host with GFNI was a Zen 4 that lost 7 to 23% of its CPU time under this load. Neither build met 250 ms there at any rate, so it has no peak to compare. These are all stages on 2M x 4 KB with default options, as p50 / p99 in ms.
Those at 1,200 alternated and took 20 s, and the others 8 s.

| Lookups/s | Release 0.4.0 | Stolen % | 483c720a | Stolen % |
|---|---|---|---|---|
| 400 | 146 / 276 | 22 | | |
| 700 | 157 / 294 | 18 | 152 / 291 | 20 |
| 1,000 | 205 / 371; 196 / 425 | 18, 17 | 220 / 479 | 22 |
| 1,200 | 216 / 498; 195 / 397; 161 / 361 | 15, 11, 7 | 203 / 505; 159 / 370; 194 / 491 | 19, 11, 16 |
| 1,300 | | | 426 / 1,565 | 23 |
| 1,400 | 367 / 816 | 17 | 220 / 416 | 16 |
| 1,800 | p50 580; 44% refused | 15 | p50 811; 19% refused | 12 |
| 2,200 | 63% refused | 16 | p50 1,678; 42% refused | 8 |
| 2,600 | | | p50 5,466; 43% refused, with no idle time | 4 |

At 1,200 a second, a lookup took about 10 ms of the scan threads, 1.5 of their I/O, 2.0 of the relays and 4.4 of the generator in both builds, with 13 to 23% idle. On idle Zen 3 hosts, below, the peak rose by about a tenth.

**What stands in the way.** On Zen 3 the host is 90% busy at 3,200 a second, and the generator, the relays and the operators' I/O take 5.3 of a lookup's 8.9 ms. Even a scan at its large-batch cost would therefore leave the peak
well below 1.5 times. On Zen 5 with 2M x 4 KB the scan has a larger share, and its batches are in the range where the prefetch gains, but that needs a run on such a host.

## Each change

| Change | Its own gain | With operators on their own hosts |
|---|---|---|
| [Prefetch into L2](kernel-blocking.md#third-attempt-the-cache-level-of-the-prefetch) | With GFNI, a pass takes 20 to 40% less CPU time at batches of 48 to 96, and 10% less at 144. On Zen 3, none that the runs below resolve | Holds: it is within one core |
| Scan threads at niceness 0 instead of 5 | p99 from 209-253 to 185-187 ms, below | [None was visible](multi-host-run.md#the-third-run) at 45% load |
| [The relay's queue for credit](relay-admission.md) | No refusal while the host keeps up. It does not shorten a pass | Holds |
| [Queries go to all of an operator's hosts](relay-routing.md#replicas-on-separate-hosts) | None on one host | p50 from 155 to 120 ms |

## Pacing and priority

Idle Zen 3 hosts without GFNI and with under 1% stolen, so the table is 1M x 1 KB, whose scan has a similar share of the host there. `variants.patch` reads the pacer's constants from a file, and the relays'
shedding was lifted. Cells are p99 in ms of stages of 9 s, for each round. The two halves ran on different hosts.

| Pass; niceness | 2,400/s | 2,800/s | Idle | 3,200/s | 3,600/s | Idle |
|---|---|---|---|---|---|---|
| Release 0.4.0 | 197, 190, 196 | 266, 281, 283 | 15% | | | |
| 40 to 120 ms by wall time, as in 0.4.0; 5 | 198, 176, 184 | 293, 277, 248 | 16% | | | |
| 40 to 80 ms by CPU time; 5 | 173, 167, 161 | 247, 199, 198 | 10% | | | |
| 40 ms; 5 | 168, 158, 169 | 219, 367, 180 | 11% | | | |
| 60 ms; 5 | 183, 177, 172 | 253, 253, 209 | 15% | | | |
| 80 ms; 5 | 214, 215, 214 | 243, 243, 227 | 19% | | | |
| 60 ms; 0 | 174, 175, 172 | 187, 185, 185 | 17% | | | |
| 40 to 120 ms by wall time; 0 (**chosen**) | | | | 307, 259 | 512, 384 | 5% |
| 40 to 80 ms by CPU time; 0 | | | | 439, 186 | refusals, 415 | 2% |
| The same; 2 | | | | 367, 260 | refusals, 432 | 2% |
| 40 ms; 0 | | | | 440, 272 | refusals, 660 | 3% |
| 80 ms; 0 | | | | 271, 254 | 483, 359 | 6% |

The priority matters more than the pacing: with passes of 60 ms it lowers p99 by a quarter at the same CPU time. We infer that a thread of low weight waits behind others while another core is idle. Near saturation
shorter passes only waste CPU time, so the pacer is unchanged. The [overload on one core](bugs/F501-goodput-on-a-shared-core.md), for which the niceness had been kept, had passed at 0 too.

The cost is that bulk work and relayouts, at niceness 5 and 10, get less of a host that they share with a scan. That was not measured.

## Other tables, on Zen 3

Release 0.4.0 and commit 2b42823a alternated three times. Peaks are from `scripts/find-peak` with stages of 8 s, with under 1% stolen.

| 1M x 1 KB | 0.4.0 | 2b42823a |
|---|---|---|
| Peak with 28 scan servers | 2,052; 2,300; 2,300 | 2,439; 2,732; 2,300 |
| Peak with a random table | 950; 1,008; 950 | 1,008; 1,068; 1,129 |
| Text, p99 ms at 2,600/s for 10 s | refusals; 559; 219 | 352; 253; 172 |
| At 2,900 | refusals; 598; 333 | 302; 227; 220 |
| At 3,200 | refusals; 611; 534 | 429; 341; 280 |
| At 4,200, refused of 42,000 | 22,710; 17,328; 12,889 | no report; 6,673; 2 |

The first two rounds of the text table lost up to 10% and 6% to other tenants. **Twice the generator gave up,** at 4,200 and at 3,388 with 28 servers, both times with the new build and beyond the host's capacity.
The second time it had run out of sockets, and the first was not examined. The new relays queue what the old ones shed, so a generator that shares their cores may fall behind instead.

## Not built

| Option | Why not |
|---|---|
| Answer a resent query from the first pass's result | It would halve p99, but the relay's invariants forbid any cache of answers. On one TCP link a real stall cannot follow the scan either, so only injected ones would gain |
| A second, faster cursor for resends | A pass reads the whole matrix for any batch, so by calculation it costs more than shortening the main pass |
| `SCHED_IDLE` scan threads | On an overloaded Zen 3 host, the relays took 2.3 ms a lookup instead of 1.8, and more lookups were refused |
| Less CPU time in relays and clients | Their profiles are flat: signatures and key exchanges take a third, the kernel a quarter, and no other symbol 6% |

## Wrong guesses

- That the pacer's use of wall time was the main loss. It is a symptom of the priority.
- That a benchmark host would have GFNI. The first comparison ran 2M x 4 KB on Zen 3, where every variant was overloaded and none met 250 ms at any rate.
