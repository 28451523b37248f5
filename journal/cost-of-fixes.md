# What the fixes after 0.3.0 cost

Commits 338c9c1 and f958d24, alternated three times each on one otherwise idle host with 32 AMD EPYC cores (AVX2 kernel), which
ran all 17 nodes and the load generator:

```sh
scripts/benchmark --synthetic 1000000x1024 -- --rate 1000 --duration 15 -- --rate 3000 --duration 15
```

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50 at 1,000/s, ms | 110 (110-116) | 118 (117-121) |
| p99 at 1,000/s, ms | 136 (131-145) | 137 (137-143) |
| p99 of an edit's acknowledgment at 1,000/s, ms | 59 (41-269) | 49 (44-53) |
| Lookups/s served of 3,000 offered | 2,994 (2,986-3,018) | 2,769 (2,649-2,847) |

Commit d2bde52 had a p50 of 117 ms against 107, and served 2,802 a second against 2,983.
An earlier comparison, of 095e1da on a noisier host, had overlapping ranges. With 200,000 records at 200/s, the p50 is 48 and 50 ms.

No answer was wrong. At 3,000/s the host is saturated, and both commits refuse the rest. The load generator has no floor file and
is no JavaScript client; the files in [bugs](bugs) have the costs for those.
