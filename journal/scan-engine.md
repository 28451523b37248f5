# The scan engine: versions, threads and the shared host

## Mixed versions in a circular scan

**Problem.** Queries name any version of the last 30 s, join at any band, and the matrix changes five times a second.

| Option | Outcome |
|---|---|
| Keep the base at the oldest version and add forward deltas | Rejected on paper. Nearly every query names a recent version and would pay for 30 s of deltas: at 833 edits/s, more rows than the matrix has. |
| Apply sparse deltas to each answer separately | Rejected on paper: about five times the cost of the batched kernel. |
| Update and correct band by band | Simplest, but doubles the kernel calls, each of which costs about 80 rows. |
| Bands at the newest version; one version step per pass corrects all queries with delta matrices | **Chosen.** A query has seen two versions, split at the band where it joined, and one coefficient rule covers both. |

The Merkle path uses the same machinery. Six levels fill one 192-byte block, folding a share by 64 is the parity of a
word, and a changed node is one delta whose coefficient is the parity of a masked word.

## Rotating stripes

**Problem.** At production size, one 8-core host per operator saturated near 950 lookups/s and needed 1,071. The kernel
had 87% of the profile. At 840/s, hosts of one type had from 63 to 339 queries in progress. Each thread owned fixed
columns, so the slowest vCPU set the pace, while the others spent memory bandwidth on small batches.

Three servers ran side by side on each of seven hosts and took 840 lookups/s in turn, twice:

| Build | p50 ms | p99 ms | Queries in progress |
|---|---|---|---|
| Fixed columns, 8 threads | 204-235 | 291-414 | 103-232 |
| 9 stripes rotating over 8 threads | 75-83 | 93-108 | 38-68 |
| 12 stripes | 77-78 | 95-98 | 43-95 |

The second build also had a faster kernel and the niceness below. The run with 8 stripes on the new build, which would
have separated them, did not start. [scan-ablations.md](scan-ablations.md) has the rotation alone on other hardware. At
1,290/s, 9 stripes gave a p50 of 332 ms and 12 gave 391 ms, so the product has one extra stripe per eight threads.

## Sharing cores with the network threads

On one 8-core host with seven one-thread servers, the scan had 71% of the CPU time. With 28 servers on those 8 cores,
the scan threads starved the rest: the generator started lookups 0.6 to 1.7 s late at p99.

| Change | Result | Kept |
|---|---|---|
| Scan threads at niceness 10 | Start delay p99 of 26 to 309 ms in that setting; no higher rate | Yes |
| `SCHED_IDLE` instead | 9 to 46 ms; no higher rate; can starve the scan completely | No |
| Network threads sleep up to 4 ms before polling, under load | Generator CPU per lookup fell from 0.79-0.85 to 0.66-0.73 ms on three hosts; latency within noise | Yes |

The following ran on the 32-vCPU host with 28 servers at 4,300 lookups/s, one 4 s run each, when the host was near its
limit. Identical settings gave a p50 of 381 and 480 ms, so only large differences count.

| Change | p50 ms | Kept |
|---|---|---|
| Niceness 0 | 630 | No |
| Niceness 3, forwarding only to a replica twice as fast | 283 | No: within noise |
| Poll delay of 10 ms | 171-368 in five variants | No: within noise |
| Stretch each pass to 120 ms, so that batches are large and cores sometimes idle | 323 | No |
| Four threads per server | 430 | No |
| Four threads and passes of 150 ms | 492-575, serving only 3,400-3,640/s | No |
| Network threads and generator pinned to 4, 6 or 8 cores of their own | 3,094, 2,673, 195; the last fails at 4,800/s | No |
| Non-temporal prefetch of the matrix | 851-867 GB/s against 884-913, on a busy host | No |

## Wrong guesses

- That four shards would win on one host through batches of 1,000. The kernel's rate is flat from 128, and forwarding
  triples the messages.
- That the network threads were slow only because the scan evicts their caches. On cores of their own they still needed
  about 1.8 ms per lookup.
- That a 40 ms calibration could rank hosts. It gave the two fastest hosts the lowest weights. Weights now follow the
  rate that a server really scans.
