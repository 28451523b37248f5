# A release of a fifth of the table

## Problem

A release of 400,000 of 2M titled records of 4 KB should be searchable in five minutes at half of the lookup peak (K121). It extrapolated to 26 minutes.
`experiments/large-release/measure.py` runs it, and the addition of a tenth, and prints the figures below.

## The limit

By calculation, at full size. The records' matrix has about 100,000 rows of 24 KB.

| Step | Least work | Time |
|---|---|---|
| Compare the file with the table | Decode and hash 8 GB, on the listing's four threads | About 10 s |
| Write | Nearly every row once, 2.4 GB, at the pacer's 32 MB/s | 75 s |
| Index by a relayout | 1,300 CPU seconds, which is ten times the figure below | 80 s on 16 cores |

## Where the time goes, at a tenth

40,000 of 200,000 records, with all 19 processes on five Zen 4 cores, one single edit a second and no lookups. Other work shared the host; under 1 s was stolen in each
phase. Each build ran once, the old one as a release build and the new one as a development build. The old run was stopped after 21,970 records, and its figures are scaled.

| | Before: writing | After: writing | After: the relayout |
|---|---|---|---|
| Duration, s | 89 | 60 | 39 |
| Rewritten rows, MB | 960 | 478 | |
| CPU s: leader; two followers | 137; 40 | 105; 25 | 78; 10 |
| CPU s: mirrors; scan servers | 157; 47 | 81; 27 | 32; 7 |
| Idle CPU s | 15 | 42 | 56 |
| The sequencer's trials; its large versions, s | 66; 20 | 46; 14 | |
| p99 of single edits, s | 0.28 | 0.26, with the relayout | |

The comparison took 11 s before and 5 s after. **On these five cores the release is no faster:** 104 s against about 100. It rewrites half as many bytes,
and ends with a fresh index instead of one whose full lists have lost their best postings. Adding 20,000 records took 76 s, of which the relayout had 45.

## At full size

One run of commit ba1d3cec on 32 idle vCPUs **without GFNI**, where 240 lookups a second keep 23 cores scanning, with 8.3 single edits a second. **The goal is missed:** it was stopped after 331 s with
157,289 of 400,000 records written, which extrapolates to 13 minutes before the relayout.

| | Comparing | Writing |
|---|---|---|
| Duration, s; rewritten rows, MB | 30; 35 | 301; 1,606, or 10 KB a record |
| CPU s: leader; followers; mirrors; importer | 72; 10; 20; 44 | 984; 158; 391; 19 |
| CPU s: scan servers; relays; idle; stolen | 640; 35; 96; 0 | 6,831; 360; 355; 13 |

The mean share was 98%, and the pacer was at a sixth of its rate. The leader used three cores, for under two requests a second. Single edits had a p99 of 0.47 s. Lookups had
a p99 of 420 ms against 307 before the import, and none was refused or wrong. The rows widened by 11%.

### With five lookups a second

The same kind of host, which is then about 45% idle, with under 1% stolen. One run each, with 8.3 single edits a second. No lookup was refused or wrong, and the two finished runs found 20 of 20 sampled records.

| Seconds | Release, 25de7955 | Release without trials, a56c888e | A tenth added, 25de7955 |
|---|---|---|---|
| Comparing; writing; the relayout | 20; 273; 160 | 21; 254; stopped after 266 | 17; 85; 158 |
| **Until searchable** | **452** | Over 540 | **259** |
| The throttle's mean share while writing | 57% | 49% | 100% |
| Trials; planning of large versions; of single edits | 150; 92; 114 | 4; 142; 108 | 13; 18; 49 |
| CPU time of the leader; of the mirrors | 2,761; 1,115 | 2,954; 1,372 | 1,195; 733 |
| p99 and maximum of single edits | 0.52, 2.45 | 0.48, 0.96 | 0.36, 1.73 |

The release misses five minutes even without a load, and the addition meets them only without one. Dropping the trials gains 7% of the writing, so it stays reverted; its longer relayout was not examined.
The throttle halves the share at five lookups a second, because a lone pass without GFNI is already near its limit. No host with GFNI was free for these runs.

## The records' matrix

`crates/owner/placement/examples/release_cost.rs` with 200,000 is a scale model whose rows hold as many records as those of the full table. It is deterministic. The
figures are rewritten rows, as a multiple of the table's.

| Reserved | The matrix grows | Release, with returns | Release, without | A tenth added |
|---|---|---|---|---|
| Nothing | | 3.25 | 2.09 | 10.0 |
| 10% | 5% | 3.51 | 1.24 | 4.56 |
| 15% | 11% | 3.95 | 1.11 | 1.46 |
| 20% | 16% | 4.15 | 1.09 | 1.05 |

A row that loses bytes takes back the records that it once rejected, and each return rewrites another row. Spare capacity alone, which I had expected to be the cure, therefore makes a release
**worse**. Requests that defer their texts now skip the returns (`Compaction::Deferred`), and the importer reserves a tenth of the matrix, which the relayout frees. Additions had 14%
reserved, near the steep part of the last column, and now have 18%. A reservation is relative to an estimate for records of equal size, so it adds about five points less than it says.

With 100,000 records, the largest record sets the row width, so the reservation added rows instead of widening them, and rewrote the whole matrix once. Such a table gets no slack.

## The search index

| Option | Result |
|---|---|
| Defer removals and insertions, and keep the former postings' lists with each queued key (`deferred-index.md`) | Not built. A leader of 0.4.0 would leave those postings at a deletion. |
| Update in place, and skip unchanged lists sooner | Not built. By reasoning, each removed posting is followed by several insertions, as ever better ones fill the gap. |
| Remove at once, and defer only the insertions | Chosen. No stored format changes. |

A record is always in a subset of its own lists, so any release removes all of its postings. It stays in the lists that its new text shares with the old one, so a small correction hides few words.
Most removals find no posting, because a list keeps 20 of texts; those lists are no longer sorted, encoded or memoized. The two changes were not measured apart.

## The relayout

Compressing the records was about 80% of a build's CPU time (`import-speed.md`). A relayout that indexes a backlog now copies the stored records, unless a new dictionary saves 2% on a sample.
Any other relayout still trains and compresses anew. I did not time the same relayout both ways.

## The throttle

A query counted as slow from twice the target pass, which over 5% of them take at half of the peak without any release. The limit is now three times. That is an estimate from the
lookups' p50 and p99 at 1,000 and 2,000 a second, since five cores cannot run that load. A base taken just before the bulk work was rejected: a scan server would have to infer when that begins, and
at the peak it would allow latencies beyond the target. The cost is that a release may now take lookups closer to their target.

## The importer

It compressed every large value on one thread to find the largest, which was 85% of its CPU time before the first request. That is now parallel.

## What failed

On cores that had lost a third of their time, the release fell from 500 to 25 records a second. Once it was below 200, the leader indexed the backlog in place, which kept it below 200, and the gaps
between its requests let an automatic relayout start. Large additions had the same trap. Both now wait while a deferring import's requests are open.

Planning deferring requests without a trial (the commit "Plan requests that defer the index without a trial") removes a serial stage, but moves the removals into the sequencer. With 8,000 of 40,000 records,
one run each, writing took 31 s against 24, and single edits had a p50 of 0.63 s against 0.11 and a p99 of 1.63 s against 0.71. That run lost 13 CPU seconds to stealing and shared its cores with tests, so it refutes
nothing for a large host. I reverted the commit because it showed no gain. It passes the tests, and gained little at full size.

With even five lookups a second on those cores, the share stayed at 10% in both builds, rightly: most queries took over 100 ms.

## What stands in the way

- A trial takes three times as long as its version, and the two alternate. At full size the sequencer was busy for 409 of the 452 s, and a third of that went to single edits. On five cores it shares the bulk pool with the compression of later requests, and so gets one request into its 200 ms.
- Then the pacer's 32 MB/s, at which the release's 4 GB take 130 s.
- Changed titles, deletions, the revert of a release, and any import while an operator is down are still indexed in place.
- An automatic relayout that starts during the comparison finishes its build before it notices the release and fails.
