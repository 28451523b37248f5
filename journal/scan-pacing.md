# Pacing on a shared host

## Problem

The reference run has 28 scan servers on 32 vCPUs. With one thread each, a lone lookup takes 39 to 102 ms, against a
target of 25. With more threads it takes 17 to 29 ms, but the peak rate collapses. A trace of every step at 3,800
lookups/s also showed uneven work: 46% of the scan time went to batches under 128, at 430 to 580 GB/s, while other
servers fell behind with batches of 400 at 700 GB/s. A circular scan never idles, so fast vCPUs give nothing to slow ones.

Cells are p50/p99 in ms. "shed" means refusals: over 1% of the lookups, or over 50 lookups under "Options".

## Options

32-vCPU Zen 3 (AVX2), 240,000 x 1 KB, 3,500 lookups/s for 3 s, three alternated rounds. The host was disturbed in the
third. This pacing was a fixed pass of 120 ms.

| Shards x replicas, threads | Policy | Rounds |
|---|---|---|
| 2 x 2, 1 | None | 176/302, 164/266, 177/341 |
| 2 x 2, 1 | Paced | 172/205, 165/181, 222/364 |
| 2 x 2, 2 | None | 427/828, shed, 446/696 |
| 2 x 2, 2 | Paced | 169/196, 165/196, 159/173 |
| 2 x 2, 2 | Second thread only for a pass over 100 ms | 177/247, 165/222, 205/287 |
| 4 x 1, 1 | None | shed, 249/460, shed |
| 4 x 1, 2 | None | shed, shed, shed |
| 4 x 1, 2 | Paced | 180/244, 167/185, shed |
| 1 x 4, 1 | None | 143/206, 128/189, 249/494 |
| 1 x 4, 3 | None | 262/762, shed, shed |

Further variants of the first row: poll delays of 4 and 2 ms in servers and generator instead of 12 and 6 gave 191/347,
138/259 and shed; 24 and 12 ms gave 292/487, 168/293 and 215/395; forwarding between replicas gave 192/288, 159/214
and 351/480.

On Zen 5 at 1M x 1 KB, 2 x 2 with three stripes, 4,500 lookups/s for 4 s, three alternated rounds:

| Policy | Rounds |
|---|---|
| One thread | 372/657, shed, shed |
| Two threads | shed, shed, shed |
| Second thread only for a pass over 110 ms | shed, 334/775, 270/500 |
| Two threads, paced | shed, 324/532, 204/311 |
| The same with poll delays of 24 and 12 ms and five generator threads | 216/293, 219/323, 233/492 |

A fixed pass would also delay a small table, whose pass takes 1 ms. So the product limits CPU use instead, up to a pass
of 150 ms. It counts the whole process's CPU time: at 3,200 lookups/s with 70% cold clients on Zen 5, that gave a p99 of
364 and 295 ms, against 400 and 377 with only the scan's.

Paced replicas then forwarded 26% to 31% of their queries to each other, since their equal latencies differ by noise.
Forwarding only from a late replica cut that to 4% to 6%, and to 0.03% at 5,000 warm lookups/s.

## Each change against the baseline

The same Zen 3 type, 240,000 x 1 KB, `--replicas 4` with each commit's defaults, stages of 3 s. The commits ran in turn,
three times, and no answer was wrong. Cells are p99 in ms, except for the idle p50.

| Commit | Idle | 2,000/s | 4,400/s | 1,600/s, 70% cold | 1,500/s, 833 edits/s |
|---|---|---|---|---|---|
| a7d177b, the baseline | 21, 20, 17 | 903, 1,167, 994 | shed | shed | 2,046, 1,713, 1,351 |
| 64f9a3c, release 0.1.0 | 28, 25, 26 | 114, 106, 111 | 392, 334, 337 | 1,004, 717, 740 | 154, 186, 181 |
| 30a02e8, h2 and merged writes | 26, 28, 26 | 109, 102, 117 | 204, 236, 293 | 426, 789, 491 | 136, 127, 136 |
| 3ab1ce0, later purging | 25, 24, 28 | 97, 110, 110 | 183, 196, 236 | 638, 1,061, 746 | 114, 125, 153 |
| 30d3a23, backlog estimate and poll delay | 23, 25, 25 | 100, 129, 116 | 170, 204, 223 | 489, 396, 512 | 126, 126, 146 |
| fa8122e, pacing and sparse deltas | 15, 17, 17 | 148, 148, 150 | 220, 291, 204 | 176, 160, 159 | 119, 131, 127 |
| cc2d900, generator changes | 15, 16, 17 | 146, 149, 146 | 243, 421, 271 | 193, 178, 184 | 148, 143, 141 |
| 87f4b0e, pacing rules and cheaper deltas | 16, 17, 18 | 143, 158, 134 | 218, 208, 260 | 135, 141, 157 | 122, 125, 123 |

The baseline gives each replica several threads, which explains both its idle time and its collapse.

## The reference table on Zen 5

Release 0.1.0 and c511b95 ran in turn on new clusters, in stages of 6 to 8 s. Cells are p99 in ms.

| Lookups/s | 0.1.0 | c511b95 |
|---|---|---|
| 5,000 | 122, 189, 207 | 174, 188, 178 |
| 5,600 | shed, 292, 316 | 225, 218, 283 |
| 6,200 | 489, shed, shed | 477, 400, 409 |
| 2,400, 70% cold | 2,401, 583, shed | 192, 183, 188 |
| Idle p50 | 44, 39 | 20, 19, 20 |
| Network threads and generator at 5,000/s, ms per lookup | 1.41 to 1.48 | 0.94 to 0.97 |

The last run of 0.1.0 in the first two rows came 20 minutes later. It replaces one in which a second generator was
running by mistake. That run reported one wrong answer, whose details were not kept. The checker counts another editor's
values as wrong: two generators on 2,000 records reported 201 and 339, and one alone none. About 70 foreign edits in a
million records make one such hit likely, so that is the probable cause.

**The host matters more than these changes.** Release 0.1.0 held 2,000 but not 3,000 lookups/s when the kernel's inner
loop ran at 960 GB/s on 32 threads and memory gave each 6.7 GB/s. Two hours later, at 1,240 and 10, it held 5,000. For
about ten minutes the host withheld 15% to 25% of the CPU time, and no variant held 3,600. With a compiler running at
idle priority in the guest, the new code had a p99 of 306 ms at 5,000/s, and refused 4.5% at 5,600/s.

## What pacing costs

6,000 warm lookups/s for 6 s on Zen 5, commit c511b95, three alternated rounds:

| Threads; paced pass | Rounds |
|---|---|
| 4; 150 ms (**default**) | 198/339, 197/329, 171/219 |
| 4; 110 ms | 172/325, 200/379, 168/297 |
| 2; 110 ms | 191/333, 128/200, 164/283 |
| 1; 150 ms | 196/263, 226/301, 190/260 |
| 1; unpaced | 128/200, 163/295, 96/131 |

One unpaced thread is best for warm clients on unsharded replicas. The default is still paced, because it halves the
idle latency, lowers the p99 with cold clients, who are most of the real traffic, and makes shards usable.

`experiments/scan-variants/late-second-thread.patch`, on c511b95, paces to 90 ms and adds the second thread only beyond
150 ms. With four stripes it gave 172/247, 267/638 and 196/289, which is no gain. Without any
waiting it gave 202/320, 228/364 and 186/255, and also without the second thread 259/498, 272/508 and 138/239. At 3,000/s
with 70% cold clients, that last variant had a p99 of 417 and 379 ms, against 282 and 256 when paced to 150 ms.
Sleeping 5 ms longer at a time gave 197, 180 and 185 ms at 4,800/s, against 201, 187 and 184.

`SCHED_IDLE` gave a p99 of 267 and 242
ms against 281 and 319 with cold clients. It was rejected again, since any other work would starve the scan.

Not built: one stripe whose bands are divided among threads only while the batch is small. Five stripes cost about 4%
more scan time than one (3.9 to 4.2 against 3.8 to 4.1 ms per lookup), and that design would save it.

## Wrong guesses and defects

- That pacing raises the warm peak. It does so only against several unpaced threads. The first comparisons had no
  one-stripe control with four replicas, and the host became faster during them.
- That two shards would beat four replicas through larger batches. Their extra messages cost 0.35 ms per lookup, and
  the larger batches gained less.
- The first pacer could stop: a thread that had just been excluded returned its stripe without waking another. Steady
  load hid it. An independent review found it, and a test of bursts now covers it.
