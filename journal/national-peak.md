# The national peak

2M x 4 KB text, new browsers, 8-core Zen 5 hosts behind a user-space tunnel. No answer was wrong in any run.

## One host per operator

| Build | Lookups/s | p50 / p99 ms |
|---|---|---|
| df4192e, no stalls | 1,000; 2,000; 3,000 | p99 145; 190; 242, at seven of eight generators |
| df4192e | 6,000 | Goodput 1,913/s, and 16 s to recover |
| 958e4f5, stalls, 20 ms passes | 1,500; 2,500; 3,000 | 109 / 249; 166 / 499; 277 / 644 |
| The same, 50 ms passes and no poll sleep | 2,500 | 133 / 297 |
| Half the cores for the scan, 40 ms passes, **and the answer cache** | 3,000 | p99 231, 208 |

Short passes were a loss: the scan took 4.2 cores at any rate, and 16 threads and the tunnel waited for each other on eight cores.

## The answer cache broke P1

A cache of answers for 1 s let a resent mask return at once (9d95d87). Three colluders and a guess of the row determine an honest
member's mask, so the time of a cache hit would confirm the guess. An independent review found this, and b274255 removed the cache.
**One host per operator was not measured again without it.** A key with 128 random bits known only to the client and that
operator would make such a cache safe.

## The large cluster

Lookups ran with stalls and edits, on the first 5,000 to 10,000 keys. Controls had neither, and opened seven connections for each
lookup where a browser opens five, which a test showed only afterwards.

| Cores per operator | Build | Seconds | Lookups/s | p50 / p99 ms |
|---|---|---|---|---|
| 48 | Control | 8 | 15,000 | 71 / 327 |
| 48 | With the cache | 6 each | 9,000; 12,000; 13,500 | 88 / 202; 131 / 308; 177 / 431 |
| 48 | With the cache; invalid, since a generator was late | 10 | 15,000 | 820 / 2,523 |
| 64 | Control | 8 | 15,000 | 47 / 173 |
| 64 | Without the cache; invalid, since servers were loading | 12 | 15,000 | 313 / 1,142 |
| 64 | Without the cache | 300 | 15,000 | 142 / 434 |

None refused a lookup. On 48 cores the heavier control misses 250 ms too, with the tunnel at 0.8 to 0.9 of a core. On 64
it passes, so that miss is tpir's. In the long run a host used 2.7 cores for the scan, 1.4 for connections and 0.7 for the tunnel, and lost
0.1 to other tenants (0.6 at worst).

Generators had lagged from stolen CPU time, too few threads and a name lookup for each connection; the last two are fixed.
`tpir plan` predicted 33 cores. Closing evicted connections at once saved 26% of the received packets in a trial, and is not built.

Not run: 30,000/s, the random table, column shards, a directory split between operators, and the 12 Mbit/s link. The runs with
two operators down or lying and with machine faults have no recorded result.

## Second series

Baseline at 44a2b86, on Zen 4 hosts with stolen CPU time, one host per operator, with stalls. p50 / p99 were 89 / 161 ms at
1,000/s, 100 / 192 at 2,000/s, 114 / 266 at 2,500/s and 110 / 310 at 3,000/s; the control had 23 / 44.

The rest ran on Zen 5 hosts and includes 19 ms of decoding time. Percentiles are of answered lookups, merged over the generators.
Each generator checked its own answers, and none was wrong; the histories were not merged.

### Stolen CPU time sets the tail

At 3,000/s a host uses 2.5 cores for the scan, 1.5 for connections and 0.7 for the tunnel, and a query takes 40 to 45 ms.
On a host that loses 1 to 3 cores to other tenants it takes 100 to 250 ms, and five of seven lookups include that host. One build
had a p99 of 270 ms when the worst host lost 0.45 cores, and 686 ms when it lost 2.6. Alternated runs therefore could not
resolve small changes. Client variants were instead run **concurrently**, as separate processes on every generator. That gives
them the same noise, but hides the load that a variant adds to the servers.

`experiments/national-peak/variants.patch` has the variants as environment variables, against 4d83fe1.

| Client variant | Three hosts, 3,000/s: p95 ms; attempts | One host: p99 at 3,000/s; on other hosts at 2,400/s | Decision |
|---|---|---|---|
| None | 252; 1.035 | 237; 279 | |
| First resend on the same connection | 234; 1.006 | No effect with one host | Kept for browsers (38d7f6d) |
| Avoid operators that advise a long delay | 245; 1.038 | 240; 270 | No gain. Run alone, attempts rose to as much as 1.21 |
| Hedge the directory after two head latencies | 244; 1.037 | 226; 269 | It fails the slow-link test |
| Ask the spare operators with the first head resend | 254; 1.039 | 230; 256 | 2 to 4% more bytes, and no gain with replicas |

Those servers reset evicted connections and forwarded 2 to 3% of the queries to idle replicas, so 237 ms is no one-host result.

| Server variant | Result | Decision |
|---|---|---|
| More threads once a pass exceeds its target, not twice that | Random table, p99 at 400/s: 268, 274 against 364, 357. At 1,300/s: 429, 415 against 537, 453. The scan uses 6 cores instead of 4. Text at 3,000/s: 1,617, 527, 364 against 746, 408, 486, roughly in the order of stolen time | Kept (0cc3f91) |
| Reset evicted connections | 13% fewer received segments and 8% less I/O time per connection | Rejected: a reset discards a slow reader's unsent answer |
| Two column shards with 22 ms passes | Queries still took 37 ms or more; p99 1,562 ms when one host lost 4.6 cores | Rejected after one run |
| `SCHED_IDLE` scan threads; two I/O threads; those with a 1 ms poll delay; six idle-class threads with 28 ms passes | p99 929; 467; 673; 591 ms, each with a host that lost 3 cores | No visible gain; unresolved |

Balancing by scan duration (c26efad) forwards 8% of the queries at 15,000/s, and the slowest of 56 hosts averaged 77 ms.
Neither it nor 4d83fe1 was measured against its absence.

### Final runs

`docs/performance.md` has the table. Scan servers and generators ran 0cc3f91; publishers and six mirrors ran the code of feb287c.

- The run of 5 minutes answered all 4,423,471 lookups of the 59 generators that reported, over all 2M keys. Its p99 per second
  was mostly 500 to 800 ms in the first half and 260 to 430 ms in the second, with no change of load.
- One operator's mirror was lost at an unknown time during the runs with one and six hosts. At a p99 of 310 to 340 ms, six hosts
  served 1,500/s each and the best single hosts 2,500/s, so scaling is about 60%. No rate tried on six hosts met 250 ms.
- With two operators down, 9,000/s had 201 / 500 ms. At 15,000/s latency grew to the 10 s timeout while almost nothing was
  shed, and 41 generators ran out of their 20,000 file descriptors. The generators were late too, so the cause is open.
- The release took 177 s, of which the load covered the first 95. Lookups used only unchanged keys.
- The rolling restart stopped a host every 16 s, and loading took 7 to 51 s, so often two of eight were out.
- The large runs with liars, a slow host, a dead leader and a power loss were lost: generators need up to 30 s to start, and the
  start time had passed. They were repeated on three hosts per operator, with 5,000 keys. The generator simulated the lies.
- **A silent host is still costly.** With one of three silent at every operator, p99 stayed near 2 s. From reading the code: a head
  resend moves the sticky endpoint to another replica before that has answered, and 38d7f6d then resends to it again. The 30
  timeouts fit the lookups in flight that lost three members, which have no third reply and so wait for the idle timeout.
- The random table's p99 was 461 ms at 300/s and 400 ms at 700/s. A query averaged 82 to 170 ms on 4.4 GB, and a stall costs two.
- `tpir plan` predicted 3,500 to 3,600 lookups/s per text host, 1,880 visits/s, and 1,300 to 1,900/s on two hosts of the random
  table. It measures CPU time, so it does not see stolen time. It was not recalibrated, and visits were not measured.

At 599832a, after all servers paused for 2 s at 1,000 warm lookups/s and 50 ms, refusals ended within 2 and 3 s. On the 120 Mbit/s
link at 300 ms, 23% of warm lookups were refused at 640/s from a cold start, and browsers offered 1,000/s got 11/s.

Not run: 30,000/s, and a directory split between operators.
