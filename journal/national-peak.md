# The national peak

2M x 4 KB text, new browsers, 8-core Zen 5 hosts behind a user-space tunnel. No answer was wrong in any run.

## One host per operator

| Build | Lookups/s | p50 / p99 ms |
|---|---|---|
| df4192e, no stalls | 1,000; 2,000; 3,000 | p99 145; 190; 242 |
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

The reports do not record the stall and fault settings of each run.

| Cores per operator | Build | Seconds | Lookups/s | p50 / p99 ms | Late generators |
|---|---|---|---|---|---|
| 48 | Control without a scan | 12 | 15,000 | 71 / 327 | 0 |
| 48 | With the cache | 9 each | 9,000; 12,000; 13,600 | 88 / 202; 131 / 308; 177 / 431 | 0 |
| 48 | With the cache | 18 | 15,000 | 820 / 2,523 | 1 |
| 64 | Control without a scan | 12 | 15,000 | 47 / 173 | 0 |
| 64 | Without the cache | 17 | 15,000 | 313 / 1,142 | 1 |
| 64 | Without the cache | 300 | 15,000 | 142 / 434 | 0 |

None refused a lookup. On 48 cores the control alone misses 250 ms, so that miss belongs to the network or the generators. On 64
the control leaves 77 ms. In the long run a host used 2.7 cores for the scan, 1.4 for connections and 0.7 for the tunnel, and lost
0.1 to other tenants (0.6 at worst).

Not run: 30,000/s, the random table, column shards, a directory split between operators, and the 12 Mbit/s link. The runs with
two operators down or lying and with machine faults have no recorded result.
