# Baseline

Commit `a7d177be34e348cfa8481fb21c8b4d7d0bd23373`, tagged `baseline`, is the first on which the reference run was made:
1M x 1 KB, 28 one-thread scan servers on one 32-vCPU Zen 5 host, the GFNI kernel and 30,000 edits an hour.

For 60 s it held 1,000 lookups/s at a p99 of 211 ms, with 64,108 answers checked and none wrong. A lookup moved 66 KB
up and 160 KB down. Peak memory was 625-663 MiB for a scan server, 304-361 for a mirror and 241-1,042 for a publisher.

The manual of release 0.1.0 (commit f65740c) has all of format 1's final figures, its latency plot and its roofline.

## Against later commits

p99 in ms on that host, in stages of 5 or 6 s. The two sweeps ran ten minutes apart while the host was slow, and were
not alternated.

| Lookups/s | 1,000 | 2,000 | 3,000 | 3,500 | 4,000 |
|---|---|---|---|---|---|
| Baseline | 224 | 355 | 466 | 674 | refused |
| `4903d2a` | 216 | 254 | 185 | 455 | refused |

The alternated comparison ran on an otherwise idle 32-vCPU Zen 3 host, which has AVX2 but no GFNI, in stages of 4 s.
Cells give p50/p99 in ms for rounds 1, 2 and 3; "r" means that over 1% were refused.

| Lookups/s | Baseline | `4903d2a` |
|---|---|---|
| 400 | 298/417, 219/296, 199/287 | 234/326, 178/241, 172/223 |
| 550 | 288/372, 227/345, 200/283 | 254/412, 179/233, 173/250 |
| 700 | 285/380, 231/420, 240/333 | 279/439, 180/222, 183/232 |
| 850 | 301/414, 353/546, 342/471 | 337/r, 203/398, 192/233 |
| 1,000 | 409/r, 368/r, 361/550 | 456/r, 243/480, 226/367 |
| Generator CPU per lookup, ms | 1.48, 1.60, 1.54 | 1.13, 1.10, 1.06 |

The baseline never met 250 ms there. The later commit met it up to 700 and 850/s in two rounds, and was no better than
the baseline in the first. Goodput at saturation is the same within the noise.

## Layouts on one host

Zen 5, `4903d2a`, 28 servers, two alternated rounds of 4 s stages.

| Layout | Idle p50 ms | Goodput at 4,200 offered | At 4,900 |
|---|---|---|---|
| 4 replicas, 1 thread each (**chosen**) | 91, 87 | 4,121, 4,216 | 3,832, 4,039 |
| 4 replicas, 2 threads | 49, 57 | 4,059, 3,698 | 3,856, 3,187 |
| 2 shards, 2 replicas | 67, 59 | 3,392, 3,474 | 3,128, 3,123 |
| 4 shards | 45, 42 | 2,986, 2,648 | 2,507, 2,625 |

## Every 60 s run of `4903d2a`

| Lookups/s | 3,000 | 2,700 | 2,400 | 3,000 | 1,700 | 3,000 |
|---|---|---|---|---|---|---|
| p50/p99 ms | 155/386 | 183/357 | 181/615 | 178/347 | 146/245 | 181/427 |

Latency barely follows the rate, which points at the host. An hour earlier, `5734f72` held 4,000/s for 16 s at 132/228.
A memory read loop gave 7.3 GB/s per thread at the start of the day and 5.0 to 5.6 before the last three runs.

## Open problems

- **833 edits/s** made every stage from 1,050 to 1,890 lookups/s refuse 6 to 17% during the first 30 s, while each of
  the 28 servers faulted in 1.3 GB of deltas. A 60 s run at 1,500/s then settled at a p99 of 435 ms. Its profile has 61%
  in the kernel, which scans deltas as whole rows, 2% in the known-answer sums, and 20% in the publishers, mirrors and
  generator. Keeping only the changed blocks, and building delta matrices only for versions that are queried, is the
  next thing to try.
- During the 20% release the checker reported wrong answers, because it does not know another editor's changes. In the
  second run they were compared with the release file: all 3,508 had the imported value, no key returned to its old
  value at a later version, and the other 42,880 answers had the initial value.
