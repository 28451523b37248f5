# One-host benchmarks of format 2

The question: what do format 2 and the quorum query gain over release 0.1.0 (f65740c), and do the gates hold on a running
cluster? The host was a virtual machine with 32 AMD EPYC Zen 3 vCPUs without GFNI, with the stores in memory. It ran all
seven operators, 28 scan servers and the generator. Edits flowed at 30,000 an hour unless stated. No answer was wrong.
Text tables come from `generate_text_table.py` and have titles.

## Peak rates with four replicas

Commit b2119a9 against f65740c, alternated three times, at 1M x 1 KB:

```sh
tpir cluster up --dir DIR --import text.jsonl --replicas 4 --detach    # or --synthetic 1000000x1024
STAGE_SECONDS=5 scripts/find-peak DIR FIRST_RATE --warmup 1            # add --cold-share 1, or --edits-per-hour 3000000
```

| Load | Format 2, lookups/s at p99 <= 250 ms | f65740c |
|---|---|---|
| Text, warm | 6,891; 6,500; 6,500 | p99 above 250 ms from 29/s; refusals at 712/s in every run |
| Text, all cold | 1,117; 1,117; 1,844 | p99 above 250 ms from 22/s; refusals at 542/s in every run |
| Text, warm, 833 edits/s | 3,743; 3,531; 4,193 | Not run |
| Random, warm | Below 96 in every run; no refusal at 1,514, refusals at 2,241 | About 40 to 50; no refusal at 526, 526 and 779 |

Dividing by the rates at which f65740c refuses gives lower bounds: 9.1x warm and 2.06x cold. With 833 edits/s the cluster
keeps 54%, 54% and 65% of its peak, which misses the target of 80%. The cold figure is noisy: stages of 5 s between
1,100 and 1,950/s had a p99 of 176 to 379 ms, in no consistent order.

We expected f65740c to hold about 1,100/s, and were wrong. On this host its latency exceeds the limit at almost any rate,
and so does that of format 2 on random records. The likely cause, not profiled, is that 28 replicas each stream a whole
matrix of over 500 MB through shared memory bandwidth. On random records format 2 also had the higher p99 at equal load:
510, 599 and 377 ms at 314/s, against 326, 307 and 314 ms at 355/s.

## Random records with four shards

`--shards 4` also has 28 scan servers, with a quarter of the matrix each, and both releases then meet the limit. Commit
0bfbd79, alternated, in stages of 4 s. Each search was cut off after 30 s. Entries are the rate and its p99 in ms.

| Pair | f65740c | Format 2 | Ratio |
|---|---|---|---|
| 1, with heavy contention for the host's CPUs | 720 and 679: refusals; 606: 421; 488: 411 | 1,900 and 1,792: refusals; 1,600: 228; 1,696: 218 | No peak for f65740c |
| 2 | 488: 149; 518: 148; 581: 168; 721: 218 | 1,696: 217; 1,798: 230; 2,014: 224; 2,498: refusals | Neither converged |
| 3 | 721: 182; 765: 209; 811: 219; 857: 265 | 2,356: 231; 2,498: 252 | 2.9x |

## Faults

Commit 0bfbd79, 1M x 1 KB text, four replicas, `scripts/measure-faults DIR 5200 600`. 5,200/s is 80% of the peak. The
first run had contention for the host's CPUs and the second did not; they agree. Entries are p99 / p99.9 in ms.

| Fault | Run 1 | Run 2 | Gate |
|---|---|---|---|
| None | 217 / 227 | 217 / 228 | |
| 1 reply in 50 stalled for 2 s | 431 / 620 | 436 / 628 | Missed: 250 / 600 |
| One operator paused for 2 s in 14 s | 501 / 706 | 543 / 727 | Missed: 250 / 600 |
| Two operators down | 223 / 231 | | Met |
| Every scan server paused for 2 s | Recovered after 6 s; 281 refusals | 6 s; 3,277 refusals | Missed: 5 s |
| Two operators flip a bit, at 600/s | 405 / 413 | | Met: no refusal |
| Two are silent, at 600/s | 183 / 192 | | Met: no refusal |
| Two claim overload, at 600/s | 259 / 334 | | Met: no refusal |

Only the pause of every server caused refusals. The median without faults is already 193 ms here, so a lookup that needs
a second scan cannot finish within 250 ms. We did not run the faults with shards, or against f65740c.

On 32 Zen 4 vCPUs with GFNI, whose peak is 12,700/s, `scripts/measure-faults DIR 10000 1620` gave the following in one run.
The client had the *reset* change of [fault-campaign.md](fault-campaign.md#an-attempt-to-shorten-the-backoff-reverted).

| Fault | p50 / p99 / p99.9 in ms | Gate |
|---|---|---|
| None | 161 / 199 / 208 | |
| 1 reply in 50 stalled for 2 s | 164 / 361 / 507 | Missed at p99 |
| One operator paused for 2 s in 14 s | 110 / 223 / 443 | Met |
| Two operators down | 187 / 209 / 215 | Met |
| Every scan server paused for 2 s | 42,882 of 140,390 refused; no recovery in 10 s | Missed. A compilation and six busy threads shared the host |
| Two operators flip a bit; are silent; claim overload, at 1,620/s | p99 345; 135; 183 | Met: no refusal |

So the quorum query fails the stall gate and the recovery gate on running clusters, although its simulation passed both.
A stalled reply costs a second pass, so the stall gate needs a median under about 110 ms. The quorum query is still the
default, which the gates do not permit. The full query was not measured against the same gates.

## Other figures

Commit 0bfbd79, one run each unless stated.

| Measurement | Result |
|---|---|
| Relayout of 1M x 1 KB text at 3,250 lookups/s | 40 s; edits paused for 211 ms; **830 of 194,310 lookups refused**, p99 1,710 ms. The target is no refusal |
| An earlier relayout, whose load ended a few seconds before the switch | 48 s; edits paused for 192 ms; refusals not recorded |
| Visits (`--visits`) at 1M x 1 KB text, stages of 4 s | 800/s without refusal at a p99 of 777 ms; refusals at 1,200/s. No lower rate was tried |
| `cluster up --no-start` from 2M x 4 KB text | 86 s; peak resident memory 1.38 GB |
| One operator's matrix at that size | 1,295,142,912 bytes |
| Bytes per lookup at that size, up + down | Warm 33,710 + 130,336; cold 42,553 + 221,643 |
| Live import of 75,000 titled 4 KB records, with the index's relayout | 18 s |

The refusals during a relayout probably come from the shared host: the leader builds on half of the cores, at a higher
priority than the scan threads. Giving its pool the same niceness did not prevent them on Zen 4: 34,971 of 394,329 lookups
were refused at 6,350/s, in a relayout of 58 s. A compilation ran beside it, so this settles nothing. The change was dropped.

## Format 2 without the quorum query

Commit 53a8665, which still sends the full query, against f65740c, alternated three times on 32 EPYC vCPUs. The tables have
250,000 untitled records of 4 KB, with `--shards 4`, warm clients and stages of 4 s. Entries are peaks at p99 <= 250 ms.

| Table | f65740c | Format 2 | Ratio of the medians |
|---|---|---|---|
| Text | 701; 802; 777 | 2,778; 2,868; 2,868 | 3.7x |
| Random | 838; 819; 982 | 650; 682; 633 | 0.78x |

The random table misses its target of 0.97x. Its p99 is about 50 ms higher at the same 650/s. We did not profile that.
