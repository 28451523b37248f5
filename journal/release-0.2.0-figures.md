# Figures of release 0.2.0

These stood in the performance page until the runs of release 0.3.0 replaced them. Links refer to that page as it was.

## Separate hosts

The table has 2M records of 4 KB, and every lookup is by a new browser (`tpir bench --browser`). Each operator has a mirror
host and 8-core scan hosts with one unsharded server each, set up as in [deployment.md](../docs/deployment.md), with
`max_connections = 9000`. The network is a user-space tunnel that uses the hosts' own cores. Stages last 5 to 10 s unless
stated. The figures are from commit b32683a.

| Table | Scan cores per operator | Fault | Lookups/s | p50 ms | p99 ms | Refused |
|---|---|---|---|---|---|---|
| Text | 8 | | 1,500; 2,000; 2,500 | 118; 168; 226 | 170; 245; 378 | 0 |
| Text | 32 | | 5,000; 8,000; 9,500 | 146; 237; 318 | 272; 637; 1,464 | 0 |
| Text | 16 | Two operators lie | 1,500 | 141 | 435; 810 in the worst second | 0 |
| Text | 16 | One of each operator's two scan hosts loses power, and the leader is killed | 1,200 | 124 | 1,127; about 1,200 for 3 s | 0 |
| Text | 16 | A sudden fourfold step | 2,500 | 112 | 309; 434 in the worst second | 0 |
| Random | 8 | | 1,000; 1,600; 2,000 | 230; 287; 609 | 342; 456; refused | 0; 0; 3% |

**15,000 lookups/s on the text table did not meet p99 <= 250 ms**, even on 96 cores per operator. One host holds 2,000/s,
which extrapolates to 60 cores, but among many hosts the slowest sets the tail. Two of the 70 generator hosts were
overloaded, and 2.5% of all lookups timed out, nearly all of them theirs. The table shows the 34 generators that started
lookups within 20 ms, under the load of all 70. No answer of any generator was wrong, and no edit was lost.

| 96 cores, 15,000/s, 22 to 37 s each | p50 ms | p99 ms | p99.9 ms | Refused |
|---|---|---|---|---|
| No fault | 164 | 316 | 413 | 0 |
| 1 reply in 50 stalled for 2 s | 191 | 538 | 921 | 0 |
| Two operators unreachable | 313 | 748 | 1,024 | 0 |
| Both | 346 | 2,261 | 2,739 | 0 |

The tunnel is the limit. At 2,000 lookups/s a host spends about 2.0 cores on the scan, 1.2 on connections and 1.6 on the
tunnel, whose threads are near saturation. The server's own 3.2 cores extrapolate to 24 per operator at 15,000/s.
`tpir plan --network-per-core 60` predicted 25 to 26 cores including the network, so it does not predict these hosts.

**Overload**, with one scan host per operator. Only overload of the scan is handled well.

| Bottleneck | Highest rate without a backlog | Offered | Goodput | After the load falls |
|---|---|---|---|---|
| The scan (two AVX2 threads, warm clients) | 790/s | 3,000/s | 950/s | Recovers in 1 s |
| Handshakes (one I/O thread) | 1,190/s | 3,000/s | 1,200/s, with latencies up to the 10 s timeout | Not recovered after 8 s |
| A 120 Mbit/s link (warm clients) | 490/s | 2,400/s | 220 to 290/s | Not recovered after 8 s |
| The tunnel | 2,500/s | 6,000/s | Falls to about 100/s | Not recovered after 8 s |

| Other figures, text table | Result |
|---|---|
| Bytes per cold lookup, TLS included | 44 KB up, 242 KB down; 60 KB and 655 KB with two liars; 83 KB and 386 KB for the random table |
| Both matrices of one operator; peak memory of a scan server, after overload | 1.28 GB; 2.15 GB |
| An operator rebuilt from empty disks serves after | 43 s |

## One host

All seven operators, 28 scan servers and the generator share 32 vCPUs, at 1M x 1 KB. The peak is the highest rate with a
p99 of at most 250 ms and no refusal, in stages of 4 to 5 s:

```sh
tpir cluster up --dir /dev/shm/cluster --replicas 4 --detach --import TEXT_TABLE   # or: --synthetic 1000000x1024
scripts/find-peak /dev/shm/cluster 1000                                            # cold: add --cold-share 1
```

**Zen 4 with GFNI**, commit 0bfbd79, with the data in memory:

| Table | Clients | Peak, lookups/s | p99 ms |
|---|---|---|---|
| Text | Warm | 12,700, or 397 per vCPU | 244 |
| Text | Cold | 1,710 | 233 |
| Random | Warm | 3,850 | 222 |
| Random, release 0.1.0, which does not compress | Warm | 2,160 | 210 |

At 8,500 warm lookups/s on the text table, p50 is 107 ms and p99 152 ms, and edits are acknowledged within 21 ms at p99.
A warm lookup there moves 12.2 KB up and 54.6 KB down.

Faults at 10,000/s, from `scripts/measure-faults DIR 10000 1620`, caused no refusal. The p99 was 199 ms without a fault,
209 ms with two operators down, 223 ms with one paused for 2 s in every 14 s, and 361 ms with 1 reply in 50 stalled.
After all servers paused for 2 s, with other work on the host, lookups still timed out 10 s later.

**Zen 3 without GFNI**, commit 5018f5d, with `--warmup 1`, in three runs that alternate with release 0.1.0:

| Table | Clients | Peak, lookups/s | Release 0.1.0 |
|---|---|---|---|
| Text | Warm | 6,891; 6,500; 6,500 | Misses 250 ms from 29/s, and refuses at 712/s |
| Text | Cold | 1,117; 1,117; 1,844 | Misses 250 ms from 22/s, and refuses at 542/s |
| Text, `--edits-per-hour 3000000` | Warm | 3,743; 3,531; 4,193 | |
| Random | Warm | At most about 60. No refusal up to 1,514/s | At most about 60. No refusal up to 526, 526 and 779/s |

On that host the random table's latency is higher than in release 0.1.0: a p99 of 599, 510 and 377 ms at 314 lookups/s,
against 326, 307 and 314 ms at 355/s. With `--shards 4` instead of `--replicas 4`, at commit 0bfbd79, its peak is 1,696,
2,014 and 2,356/s, against under 488, 721 and 811/s. The host was contended in the first pair, and the second pair's
values are lower bounds.

Format 2 alone, without the quorum query (commit 53a8665), raises the peak for 250,000 untitled text records of 4 KB with
`--shards 4` from 777/s (701 to 802) to 2,868/s (2,778 to 2,868), in three alternated runs. For random records it lowers
the peak from 838/s (819 to 982) to 650/s (633 to 682).

Faults on that host, for the text table at commit 0bfbd79, from `scripts/measure-faults DIR 5200 600`. A comma separates
two runs. The median without a fault was 192 ms, so any resend exceeded 250 ms.

| Lookups/s | Fault | p99 ms | p99.9 ms |
|---|---|---|---|
| 5,200 | None | 217, 217 | 227, 228 |
| | Two operators down | 223 | 231 |
| | 1 reply in 50 stalled for 2 s | 431, 436 | 620, 628 |
| | One operator paused for 2 s in every 14 s | 501, 543 | 706, 727 |
| | All servers paused for 2 s | Under 250 again 6 s after the pause; 281 and 3,277 refusals | |
| 600 | Two liars that flip a bit; stay silent; claim overload | 405; 183; 259, with no refusal | |

With `--visits`, it served 800 visits/s without a refusal, at a p99 of 777 ms and 205 KB for each warm visit, and refused
some at 1,200/s.

## Search

`cargo run --release -p tpir-search --example evaluate -- TABLE.jsonl... --searches SEARCHES.jsonl` measures an index.
The share of 220 [held-out, model-labelled searches](../crates/core/search/tests/data/README.md) with a fitting MedQuAD
guide in the top five:

| | All | Topics | Questions | Misspelt | Inflected | Split or joined | Abbreviations | Lay terms | Brand names |
|---|---|---|---|---|---|---|---|---|---|
| 2,173 guides | 93.6% | 100% | 100% | 97% | 100% | 100% | 95% | 77% | 36% |
| The same among 1M generated titles | 80.5% | 95% | 82% | 94% | 86% | 100% | 86% | 27% | 36% |

tantivy's BM25 on titles and texts, with fuzzy terms, reaches 83.2% on the 2,173 guides (`experiments/tantivy-baseline`).

In the next table, terms are words of 300 sampled titles, in any order. Recall is the share of the first ten titles with
all the words that a search returns, relative to a scan of all titles.

| | MedQuAD guides | CMS hospital names | ICD-10-CM descriptions | GeoNames place names | Generated titles |
|---|---|---|---|---|---|
| Titles | 2,173 | 5,384 | 46,981 | 1,000,000 | 1,002,173 |
| Index records, stored | 1.5 MB | 1.0 MB | 10 MB | 73 MB | 62 MB |
| Vocabulary | 21 KB | 11 KB | 27 KB | 32 KB | 28 KB |
| Index records rewritten per new record | 19.6 | 8.1 | 9.9 | 4.2 | 3.7 |
| Whole title is the first hit | 100% | 100% | 100% | 100% | 100% |
| Recall: one word | 96% | 100% | 99% | 94% | 97% |
| Its first four letters | 92% | 100% | 100% | 50% | 99% |
| Two words | 97% | 100% | 95% | 95% | 37% |
| Three words | 99% | 99% | 91% | 67% | 26% |

With 2M generated titles, from `tpir bench --visits` and development builds on a loaded 32-vCPU Zen 5 host:

| Figure | Value |
|---|---|
| One search, both directions | 129 KB; 194 KB with the vocabulary and the directory |
| Index matrix with 4 KB texts | 107 MB, so a search scans 0.17 of the bytes of a lookup |
| Building it | 259 CPU-seconds, 1 GB of memory |
