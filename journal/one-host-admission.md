# Admission and pacing on one host

The question: do the overload, stall and recovery targets hold when all operators and the generator share one host, and
which pacing suits it? Four idle hosts of 32 AMD EPYC Zen 3 vCPUs without GFNI were used, with the 1M x 1 KB text table in
memory and 30,000 edits an hour. No answer was wrong. No Zen 5 host was available. Latencies are p50/p99 in ms.

*Replicas* is `--replicas 4`, which gives 28 servers. *Pinned* is one server per operator with `thread_count = 3` and no
`core_share`, pinned to three cores after its start; everything else ran on the other eleven. *Stalls* are `--stall-share 0.02`.

## Tuning

Each variant was switched at run time, and measured once for 3 s. Compare within a row only.

| Layout, lookups/s, with stalls | Pass of 80 to 160 ms, 50% of the cores | Fixed 80 ms | Fixed 40 or 50 ms | Unpaced |
|---|---|---|---|---|
| Four replicas, 5,000 | 200/442 | 386/925 | 369/869 | 297/825 |
| The same with one thread each | 208/452 | 177/425 | 200/487 | 203/487 |
| Two replicas of two shards, one thread | 213/466 | 125/279 | 173/407 | 200/567 |
| Four shards, one thread | 162/366 | | 94/222 | 306/729, refusals |
| One server per operator | 121/277 | 110/255 | 63/156 | 77/317 |

That host withheld up to 3 of its 32 cores. Short passes win exactly while cores stay idle, so the pass should be the
shortest that a share of the cores affords. The next host, at 5,700/s, gives medians only, because its build had an answer
cache that was removed afterwards:

| Layout | 80 to 160 ms, 50% | 40 to 160 ms, 50% | 40 to 160 ms, 60% | 40 to 120 ms, one running thread |
|---|---|---|---|---|
| One server per operator | 142 | 118 | 74 | |
| Four replicas | 201 | 199 | 194 | 175 |
| Four shards | 183 | 174 | | |

We chose 40 to 120 ms and 60%, so shared and dedicated hosts now have one target pass. The price is CPU at low load: four
replicas use 19 cores for the scan at 1,800/s, against 12.

No gain beyond the noise came from a poll delay of 3 ms in servers or the generator, from a lateness margin of a tenth, or from
one running thread per replica, although that one took four shards from 174 to 147 ms. Resends add under 2% to the upload
beyond those for stalls, until the host saturates.

Forwarding stays. Without it, p99 was 546 against 442 ms at 5,000/s, and goodput at twice the capacity 7,300 against 7,900/s.
In that overload, a late threshold of 200 ms gave 416/669, and a lower target delay 393/987, against 659/1,270. These stages
ran in sequence while the controller was still settling, so neither change was adopted. Both deserve alternated runs.

## The result against df4192e

"New" is 99f6dd8 without 4ff9729. Commas separate three alternated runs. Sweeps had stages of 3 s, and
`scripts/measure-overload` stages of 4 s. The replicas' peak was 6,000/s in one sweep. The pinned sweep began too high
(p99 350 ms at 6,800/s), so its peak of 6,100/s is an assumption.

| Replicas | New | df4192e |
|---|---|---|
| 1.2x: goodput as % of 6,000/s; p99 of answers | 116, 118, 114; 952, 895, 1,036 | 119, 122, 123; 600, 485, 942 |
| 3x | 122, 113, 149; 986, 2,185, 1,117 | 39, 42, 75; 4,508, 4,598, 3,761 |
| Seconds until normal after 3x | 1, 0.5, 1 | 2.5, 2, 1 |
| Stalls at 4,800/s: p99 | 334, 334, 337 | 428, 443, 443 |
| Stalls at 1,800/s: p99 | 255, 245, 284 | 282, 282, 292 |

| Pinned | New | df4192e |
|---|---|---|
| 1.2x: goodput as % of 6,100/s; p99 of answers | 121, 120, 119; 371, 236, 188 | |
| 3x | 147, 165, 158; 417, 382, 529 | |
| Stalls at 2,600/s; 3,400/s: p99 | | 244, 243, 243; 252, 252, 251 |
| Stalls at 4,900/s: p99 | 175 (one run) | 276, 276, 282 |
| Stalls at 5,600/s for 60 s: p99 | 291, 211, 234 | |

| New, one run each, at 80% | Replicas | Pinned |
|---|---|---|
| Seconds until normal after all pause for 0.5 s; for 2 s; three operators for 2 s | 1; over 4; 3.5 | 1; 1; 1.5 |
| Two down, with stalls: p99, p99.9 | 340, 478 | 188, 238 |
| `--browser`: peak; p99 with stalls | 1,500/s; 271 | 1,900/s; 135 |
| Two liars at 750/s, with a false priority; alternating advice; a flipped bit: p99, with no refusal | 120; 1,360; 328 | |
| A relayout at 3,000/s | 60 s; 1,326 of 195,681 refused | |

With `--browser`, the generator ran out of its 20,000 file descriptors in overload, so that has no result.

## Zen 5, at 94ad539

An otherwise idle host of 32 vCPUs, default settings without pinning, and `--max-keys 50000`. docs/performance.md has the main
figures. Further stages of 4 s, as lookups/s (p99 ms):

| Layout | Without stalls | With stalls |
|---|---|---|
| 28 servers | 10,000 (113); 12,000 (159); 14,000 (171); 16,000 (199) | 7,000 (166); 9,000 (175); 16,000 (737); 20,000 (2,121, 24% refused) |
| 7 servers | | 20,000 (176); 26,000 (1,266, 7% refused) |

- **Short stages overstate the rate.** 20,000/s had a p99 of 176 ms over 4 s, and missed in three runs of 60 s. The cause was not
  found. Queries at older versions, which cost more as edits accumulate, and other tenants are candidates.
- The base rates were chosen before the sweeps, and are at least an eighth below the short stages' peaks. Goodput shares are
  therefore overstated, and the loads called 80% are about 70%.
- Two liars at 2,500/s caused no refusal with 7 servers, with a false priority (p99 59 ms) or alternating advice (139 ms).

## Against f65740c, on Zen 3

599832a, 28 servers, three alternated runs of `scripts/find-peak` with stages of 4 s on an idle host. A search had 60 s, and an
unfinished one continued in the next run.

| Peak, lookups/s | f65740c | 599832a |
|---|---|---|
| Text, warm | 31; refusals from 458 | 5,053, 5,678, 5,678 |
| Text, all cold | 22; refusals at 400 | 935, 1,178, 1,178 |
| Random, warm | 52; refusals from 678 | 58; refusals from 1,376 |

On this host one pass of 28 uncompressed matrices takes about 250 ms, so the low peaks measure idle latency, not capacity.

## What remains

- **Replicas on one host.** Each streams a whole matrix for a quarter of the queries. Their median never fell below about
  100 ms, and unpaced they were no faster, which suggests that memory bandwidth is the limit. A stall then costs over
  250 ms. Their normal delay is probably close to the controller's target too, which would explain the slow recovery.
- **Relayouts** (since fixed; see [relayout.md](relayout.md)). With the build at niceness 19, all 2,124 refusals of one run fell into the last 7 s of 51, when mirrors and 28
  servers presumably load the draft at normal priority. Pacing that load is the next thing to try. With unpaced scans, niceness
  19 kept a relayout from finishing in over two minutes, so the build has the scan's niceness of 10. Its gain was not measured alone.

## Wrong guesses

- That one unpaced thread per replica would be fastest, as on Zen 5. A saturated host was never clearly better here.
- That a table of df4192e is a neutral starting point. The new leader rebuilds its index on half of the cores, which invalidated
  the first sweep and caused refusals at 2,900/s.
- That every interval before the next pause can be normal. The last one holds lookups that the pause catches, so the script
  first reported no recovery for any repetition but the last. Only those last ones are listed above.
