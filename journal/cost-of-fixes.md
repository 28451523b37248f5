# What the fixes after 0.3.0 cost

Commits 338c9c1 and d2bde52, alternated three times each on one otherwise idle host with 32 AMD EPYC cores (AVX2 kernel), which
ran all 17 nodes and the load generator:

```sh
scripts/benchmark --synthetic 1000000x1024 -- --rate 1000 --duration 15 -- --rate 3000 --duration 15
```

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50 at 1,000/s, ms | 107 (106-110) | 117 (116-122) |
| p99 at 1,000/s, ms | 130 (126-131) | 138 (133-143) |
| p99 of an edit's acknowledgment at 1,000/s, ms | 42 (39-48) | 54 (49-56) |
| Lookups/s served of 3,000 offered | 2,983 (2,969-2,992) | 2,802 (2,680-2,899) |

An earlier comparison, of 095e1da on a noisier host, had overlapping ranges. With 200,000 records at 200/s, the p50 is 48 and 50 ms.

No answer was wrong. At 3,000/s the host is saturated, and both commits refuse the rest. The load generator has no floor file and
is no JavaScript client; the files in [bugs](bugs) have the costs for those.
