# What the fixes after 0.3.0 cost

Commits 338c9c1 and 095e1da, alternated three times each on one otherwise idle host with 32 AMD EPYC cores (AVX2 kernel), which
ran all 17 nodes and the load generator:

```sh
scripts/benchmark --synthetic 1000000x1024 -- --rate 1000 --duration 15 -- --rate 3000 --duration 15
```

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50 at 1,000/s, ms | 114 (109-121) | 119 (118-124) |
| p99 at 1,000/s, ms | 145 (134-147) | 143 (136-146) |
| p99 of an edit's acknowledgment at 1,000/s, ms | 58 (40-62) | 45 (42-52) |
| Lookups/s served of 3,000 offered | 2,770 (2,448-2,993) | 2,719 (2,500-2,846) |

No answer was wrong. At 3,000/s the host is saturated, and both commits refuse the rest. The load generator has no floor file and
is no JavaScript client; the files in [bugs](bugs) have the costs for those.
