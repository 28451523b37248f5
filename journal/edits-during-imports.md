# Single edits during imports

## Problem

While 20% of 50,000 records were imported with changed titles, a tester's single edits waited up to 9.6 s, against 0.3 s
otherwise. The target is a p99 of 1 s at any table size. `experiments/edits-during-imports/measure.py` sends 8.3 title
edits a second, open loop, during each kind of bulk work.

With a release build of 0.3.1 and all 17 processes on four cores, it gave a p99 of 6.5 s during that import, 9.0 s during
one request of 10,000 titles, and 0.11 s without either. In a profile, the leader's four rayon threads had 44% of all
samples. Zstandard's level 15 on rewritten lists had over 25%, and no function of the indexer itself reached 2%.

A single edit could wait in five places:

| Place | Change |
|---|---|
| The sequencer, while it computed and compressed a bulk request's lists | A trial plan does that in the background |
| Its own version, which also took bulk requests and planned them | Only prepared bulk requests join a version |
| The global rayon pool and the API's 16 blocking threads, behind the compression of up to 40 import requests | Bulk work has its own pool, at niceness 5 |
| The interactive queue, behind parts of an import that have at most 16 operations because their values or rows are large | Several operations with an import id are a bulk request |
| Every node, while it applies one large version | Imports and reverts end a request after a number of titles that depends on the table's size |

I found the third and fourth by reading, and did not measure them apart.

## Options

| Option | Result |
|---|---|
| Refuse a large request with `too_large`, which the 0.3.1 editor answers by halving it | Not built. It would break programs that keep to the documented limits, and nothing in a request says that its sender splits it. |
| Commit the records first and their postings over several versions | Not built. Searches would list deleted records meanwhile, and the pending removals would need durable state that a 0.3.1 leader ignores. |
| Plan in the background, and replay the intervening edits on that plan | Not built. It needs a second implementation of every check. |
| Plan twice, and memoize the index work by its whole input (chosen) | The sequencer's plan is the same with or without the cache, so atomicity and preconditions need no new argument. |

## What failed

These runs are of the 50,000 records, with a development build on four cores of a host whose load average was 45 to 170.

| Design | Import | p50; p99 of single edits | A bulk version |
|---|---|---|---|
| Trial only, with the parts of 0.3.1 (about 3,300 titles) | 33 s | 0.10; 4.0 s | 23 MB, 1.2 to 1.7 s |
| Trial, and 200 titles a part at every table size | 331 s | 0.22; 2.7 s | 11.7 MB, 0.4 to 0.7 s |

I expected a version to shrink with its number of titles. A sixteenth of the titles rewrote half as many bytes, because
nearly every part changes the pair pages of common words. A fixed limit, which is what removing the exemption of small
tables amounts to, thus multiplies an import's work and gains little. The limit then became inversely proportional to the
table's size, down to 200 changed titles from 100,000 records. "Large parts again" below replaces that.
Commit `e5826760` has the fixed limit.

With the smaller parts, the p99 was still 3.2 to 3.7 s on a quiet host, in a cluster that earlier imports had left with an
outdated index. By reading, such an import changes too few rows a second to count as one, so an automatic relayout starts
during it, and the switch pauses edits while it applies the tail. An import's requests now postpone an automatic relayout
whatever their rate. The later runs used fresh clusters, so they do not isolate that change.

## Results

Release builds on a 32-vCPU host that ran only these clusters, each with all 17 processes on the stated cores, and text
records of 1 KB. The builds alternated, and each cell has all three runs. Waiting for the host's CPUs took 0.1 to 1.4% of
the CPU time. With 5 to 450 edits in a run, the p99 is at or near the maximum. `old` is the parent of `59ed37d6`.

| Records, cores | Bulk work | Old p99, s | New p99, s | Old duration, s | New duration, s |
|---|---|---|---|---|---|
| 50,000, 16 | Import of 10,000 changed titles | 4.57, 3.80, 3.74 | 1.22, 0.95, 0.88 | 8.8, 6.7, 7.0 | 37.1, 32.3, 31.1 |
| 50,000, 16 | The same from an editor with the parts of 0.3.1 | The same | 1.50, 1.47, 1.35 | The same | 7.6, 8.0, 7.2 |
| 500,000, 16 | Import of 2,000 changed titles | 2.88, 2.11, 2.18 | 0.74, 0.61, 0.68 | 10.4, 8.7, 8.3 | 13.5, 12.4, 12.3 |
| 500,000, 16 | Its revert | 4.71, 3.65, 3.65 | 0.88, 0.77, 0.76 | 5.1, 3.9, 3.9 | 12.4, 11.8, 11.6 |

The second row is the trial's gain by itself, and it costs the import little. The smaller parts gain the last 0.4 s, and
make this import four times as long.

The following runs preceded the change to automatic relayouts, and the builds shared one cluster, with the new one second.

| Records, cores | Bulk work | Old p99, s | New p99, s | Old duration, s | New duration, s |
|---|---|---|---|---|---|
| 2,000, 6 | Import of 400 changed titles | 0.64, 0.26, 0.29 | 0.61, 0.21, 0.24 | 1.1, 0.5, 0.5 | 1.0, 0.5, 0.6 |
| 2,000, 6 | The worst of revert, additions, deletions and one request | 0.62, 0.33, 0.42 | 0.47, 0.33, 0.34 | Up to 0.7 | Up to 0.8 |
| 50,000, 14 | Import of 10,000 changed titles | 4.89, 4.31, 4.73 | 3.29, 3.23, 3.65 | 8.8, 7.3, 7.7 | 53.9, 48.4, 47.3 |
| 50,000, 14 | Its revert | 2.60, 2.25, 2.59 | 1.11, 1.01, 0.92 | 13.5, 11.4, 12.8 | 44.6, 42.3, 36.1 |
| 50,000, 14 | 9,000 new records | 5.95, 4.72, 5.80 | 1.39, 1.34, 1.52 | 10.7, 8.9, 10.2 | 28.3, 26.3, 26.5 |
| 50,000, 14 | Their deletion | 3.81, 3.10, 3.57 | 1.15, 1.08, 1.19 | 7.6, 6.0, 7.2 | 21.2, 20.2, 19.9 |
| 50,000, 14 | One request of 10,000 changed titles | 6.04, 3.58, 5.31 | 2.52, 2.49, 2.56 | 6.5, 4.0, 5.7 | 6.0, 5.8, 5.9 |
| 50,000, 6 | 1,000 values of 24 KB | 1.27, 0.53, 0.54 | 0.94, 0.47, 0.44 | 12.4, 8.9, 10.4 | 15.4, 10.7, 12.7 |
| 50,000, 6 | Changed titles from an editor with the parts of 0.3.1 | Not run | 3.29, 2.35, 2.39 | Not run | 24.7, 19.3, 21.9 |

At 500,000 records, the request of 10,000 titles was not acknowledged, presumably because it exceeds the limit on index
rows, and that ended those runs.

## Large parts again

An import four times as slow is a regression, so I profiled it: 10,000 changed titles in 50,000 text records, with the
workload of `measure.py` and all 17 processes on five cores that other work shared. Only the CPU times are comparable.
The AVX-512 GFNI kernel ran, and stolen time was not recorded.

| Build | Titles a part | Leader, CPU s | All nodes, CPU s | Import, s | p50; p99 of single edits, s | Load average |
|---|---|---|---|---|---|---|
| 0.3.1, release | About 3,300 | 41 | 73 | 17 | 2.78; 5.69 | 71 |
| Trials, release | 400 | 330 | 692 | 219 | 0.19; 3.04 | 143 |
| Trials, release | About 3,300 | 76, 62 | 134, 110 | 47, 37 | 0.62; 4.70 and 0.11; 3.48 | 214, 113 |
| Trials, development | About 3,300 | 69, 71 | 124, 123 | 32, 30 | 0.11; 4.19 and 0.11; 3.60 | 70, 49 |
| Trials and parallel rows, development | About 3,300 | 70 | 126 | 30 | 0.11; 3.62 | 56 |
| The same with the new editor | 3,200 | 92 | 169 | 46 | 0.12; 3.89 | 81 |

The cause is not one slow function. A part of any size rewrites the lists of all common words, and every node applies
those rows: a mirror used 36 CPU-seconds with small parts and 5 with large ones. At 12 MB or more a part, 25 parts would also
exceed the old import's duration in the pacer alone. No faster indexer can change either, so the parts must be large.
Since a version's bytes grow with the fourth root of its titles, the limit is now 400 title changes times the fourth power of
100,000 over the record count: 3,200 changed titles at 50,000 records, and 200 from 100,000 as before. That is meant to
keep a version near 23 MB; I measured no size between the two. The editor again quadruples its other limits for such parts.

What remained was to shorten the wait behind one large version. Its rows were read, decompressed and hashed on one thread,
first by the leader and then by each mirror. That and placement's reads of old records are now parallel. By call-graph
samples of the development builds, the sequencer's own thread spent 1.00 s instead of 2.78 s in `build_batch` during
the import, which had three large versions. Their planning took 0.83 to 0.97 s instead of 1.10 to 1.35 s.

I expected the p99 to fall too. On five cores it cannot: 17 processes apply each version at once, so the wait is their total CPU time
over five. No idle host was available, so the last p99 on 16 idle cores is still 1.35 to 1.50 s, from before the parallel rows.
I chose the import's duration over the last 0.4 s of that figure.

The leader still uses more CPU time than 0.3.1. On few cores a trial exceeds 1 s and is repeated once or twice, and single
edits get a version each instead of waiting together. Zstandard has about half of a trial. Level 9 would be four times as fast
and 5% larger (`compression.md`), in rows that every search scans; I did not build that.

## On four busy cores

A release build of commit 86e8180b ran the same import three times, with all 19 processes on four cores. They were never idle: other work had a quarter of them,
0.3% was stolen, and the host's load average was over 100. Single edits had a p99 of 3.84, 4.39 and 3.42 s, against 0.08 to 0.11 s without the import, which took 44 to 49 s.
Two profiled runs beside a fault schedule on the same cores had 6.1 and 19.9 s. The target is still missed (K68).

| After a trial | Seconds |
|---|---|
| The bulk version of 17 to 24 MB | 0.6 to 1.3 |
| The next three versions, whose edits take 50 to 110 ms each instead of 20, while the other nodes apply the bulk version | 0.8 to 2.8 |
| Sometimes a version in which one single edit changes 6 MB. Its cause was not found | 0.7 |

Zstandard has about half of the bulk threads' time and a quarter of the rest of the leader's, so level 9 alone would not reach 1 s here.

## The stages of a large version

On 16 idle vCPUs, the parallel rows had brought the p99 to 1.06, 1.12 and 0.99 s. Temporary timestamps in a release build gave the stages below, in
milliseconds, for a typical bulk version. The nodes' application of it and the single edit's own version take about 0.45 s more.

| Stage of the sequencer | Before | Sharded caches, parallel loops | Also 2,000 titles a part |
|---|---|---|---|
| Group the changes by list | 25 | 22 | 14 |
| Read each list and look up its result | 85 | 46 | 40 |
| Look up its compressed form | 45 | 12 | 10 |
| Place the lists | 75 | 65 | 52 |
| Build the row patches | 35 | 20 | 18 |
| Apply and hash the rows | 57 | 60 | 54 |
| Check the planners | 60 | 27 | 23 |
| Replicate and store | 170 | 170 | 150 |

I first blamed lists that single edits had changed during the trial, but the lookups took as long after a repeated trial of 0.27 s. Sixteen threads
were competing for one lock in each cache, which `dashmap` now shards. The planner's comparison of rows and the location of written keys became parallel.

Time follows the number of lists and not the bytes: the last part, of 400 titles, changed 16 MB instead of 22, but took 0.24 s instead of 0.57. The
fourth-power rule bounds only bytes, so a part now has at most 4,000 title changes.

The first two benchmarks alternated release builds, and each run had a new cluster. The last two hosts had no GFNI; I did not record the first's.
Under 0.2% of the CPU time was stolen.

| Build | p99, s | Import, s | Leader, CPU s |
|---|---|---|---|
| Before | 1.61, 1.05, 1.01 | 10.0, 7.5, 6.9 | 62, 53, 49 |
| Sharded caches and parallel loops (`a772435a`) | 1.01, 0.93, 0.97 | 7.2, 6.3, 6.6 | 52, 47, 50 |
| Also the smaller parts (`5616b248`) | 0.86, 0.79, 0.81 | 8.9, 8.8, 7.8 | 67, 67, 58 |
| Second benchmark: the same | 1.57, 0.84, 0.81 | 11.4, 8.9, 8.6 | 75, 68, 65 |
| Also lists at level 6 (`77b2237f`) | 0.84, 1.06, 0.79 | 6.3, 7.7, 6.1 | 34, 42, 34 |
| Third benchmark: the same alone | 1.45, 0.91, 0.83, 0.77, 0.83, 0.92 | 6.1 to 8.2 | 34 to 39 |

The three runs above 1.4 s were each the first on a new machine, which suggests memory that had never been touched, although an earlier first run had 1.06 s. I did not test that, so K68 stays open.
Level 6 raises the p50 from 0.09 to about 0.16 s, presumably because bulk versions fill more of a shorter import.

## A release of values

A release of 400,000 of 2M titled records had rewritten 9.4 GB when it was stopped after ten minutes (K121). I suspected needless rewrites. By reading, a
posting that stays is not written, nor is a list that stays. Changing 40,000 of 200,000 x 4 KB values on a busy host gave:

| Records | Changed rows for each value | Leader's CPU time for each value |
|---|---|---|
| Without titles | 11.6 KB | 1.5 ms |
| With titles | 24.7 KB | 7.4 ms |

A new text removes up to 12 postings and adds 12, and a value or list of another size moves its row's neighbours. The pacer needs five minutes for such a release.
The leader is slower still, because a request's trial and its version run in turn. In a profile of a smaller import, Zstandard's compressor had over 40% of the
leader's samples. On 3,090 rewritten lists of 6.5 MB, with the index's dictionary:

| Level | 3 | **6** | 9 | 12 | 15 |
|---|---|---|---|---|---|
| Size, relative to level 15 | 1.091 | 1.023 | 1.020 | 1.004 | 1 |
| CPU seconds | 0.03 | 0.17 | 0.25 | 0.67 | 1.11 |

I had assumed the 5 to 9% that records lose at such levels. Edits now compress lists at level 6, and a relayout restores level 15. The price is 2.3% of each rewritten
list, in rows that every search scans; I did not measure searches. On 16 idle vCPUs:

| Import | Build | Duration, s | Leader, CPU s | Changed rows, MB |
|---|---|---|---|---|
| 6,000 of 200,000 values | Before | 8.8, 8.1, 8.0 | 40, 39, 38 | 163 to 166 |
| | Sharded caches and parallel loops | 7.7, 7.6, 7.5 | 38, 35, 33 | 156 to 167 |
| 20,000 of 100,000 values | The same | 35.8, 34.0, 32.5 | 167, 167, 160 | 634 to 639 |
| | Also level 6 | 27.7, 26.5, 26.4 | 104, 100, 100 | 617 to 629 |

The pacer alone would take 19 s for the last row. The full size was not run again. Two options were not built. Starting the next trial during the commit would approach the
pacer's rate, but in a small table the sequencer would recompute most lists. Leaving text postings to a relayout would halve the bytes, but a later deletion must still find the old ones.

## Counts of a retried revert

A slow revert of 2,400 records reported "1198 reverted, 1202 already as before". A page's parts shared one timeout of 20 s. The
editor repeated the page after the 504, and the new plan found the applied parts unchanged. A change of leader has the same
effect, so a timeout for each part, which they now have, is not enough. The editor now sends the version at which it began, and the history shows what this revert
has restored since. It is a header because a publisher of 0.3.1 rejects an unknown field.

## Left as it is

The target is missed for one large request, and in some runs for imports of titles at 50,000
records. What remains is the second plan and the application of one version by every node, both in proportion to its
bytes. The second plan could reuse the trial's rows.
A relayout's switch still pauses edits while it applies its tail. A restore uses the import's parts, and was not
measured.

## Rules and constants of release 0.4.0

### Pacing

The leader computes the search index changes of bulk requests in the background, and commits small requests meanwhile. A
small request thus waits only while the nodes apply one bulk version, and may be committed before a bulk request that
arrived earlier. Preconditions are checked at the commit. `tpir import` and `tpir revert` keep their versions small. A
request to the edit API is never split, so send a few hundred titles at a time if other editors must not wait. If one times out
while the leader computes its changes, a retry with the same `Idempotency-Key` takes them over.
