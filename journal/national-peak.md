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
