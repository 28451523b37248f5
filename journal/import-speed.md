# Imports, table creation and the cost of an edit in format 2

## Problem

Format 1 took 169 s to import 75,000 titled records of 4 KB, and hours for a million. An editor that waited for each
acknowledgment made 5.5 edits a second. The targets were 20 s, 5 minutes and 15 edits a second.

Every figure is one run of a release build, with all 17 processes and their data in memory on one 32-vCPU host. Other
work kept its load average between 40 and 330, so wall times show little. Rewritten bytes do not depend on the load. CPU
times do, by up to 60% between two runs of the same import.

## Building a table

One builder serves `table create`, relayout and migration. Format 1 read its source twice and held no values. Reading
twice now means compressing twice, at 6 MB/s, and holding the compressed records would take 8 GB for a random table of
production size. They wait in an unlinked file instead, each with a checksum, since the publisher signs what it reads back.

| Text table | CPU | Peak memory | Wall time, load | Records matrix |
|---|---|---|---|---|
| 1M x 1 KB | 496 s | 714 MiB | 191 s, 67-206 | 352 MB |
| 2M x 4 KB | 2,091 s | 1,227 MiB | 556 s, 66-140 | 2,469 MB |

In a profile of the second, zstd took about 80% and indexing under 10%. Validating the file uses one thread.

Text that nothing was tuned on, with keys and titles, before and after `table create`:

| Records | Size | Ratio | Matrix is full to |
|---|---|---|---|
| 5,384 hospitals as JSON objects | 7.9 MB | 14.9 | 77% |
| 2,173 MedQuAD answers | 3.1 MB | 3.3 | 42% |
| Russian; Japanese; Chinese gettext catalogues, in records of 1.5 KB | 4.2; 2.2; 1.8 MB | 4.5; 3.7; 2.6 | 75; 44; 73% |
| Those and Korean, Greek and Ukrainian in one table | 15.9 MB | 3.4 | 80% |

Small tables pack badly because rows come in steps of 384 and are 1.5 times as wide as the largest record.

## The index was most of an import

| 75,000 x 4 KB into an empty table | Wall time, load | Rewritten rows | Leader's CPU | Seven mirrors' CPU |
|---|---|---|---|---|
| Ported as it was, with the B+ tree | 32 s, 86 | not recorded | 111 s | 93 s |
| The same without titles | 12 s, 37 | 296 MB with padding | 24 s | 26 s |
| Ranked index, updated by each request (two operators paused) | 47 s, 80 | 748 MB | 137 s | 145 s, of five |
| Ranked index, built by one relayout afterwards | 20 s, 81-187; 23 s, 143 | 174 MB | 90 s; 144 s | 42 s; 48 s |

Postings are spread over all lists, so no order of the records keeps a batch's lists together, and each batch rewrites a
large part of the index. That is quadratic until the index is larger than a batch can touch, and then 24 KB a title
(10,000 titles into 250,000 records: 9 s).

| Option | Result |
|---|---|
| Larger batches | A version is limited to 96 MB, and single edits wait behind it. |
| Keep pending postings in the leader and write each list once | Not built. It needs its own recovery after a change of leader. |
| Send the records as part of a relayout | Not built. An import could not be resumed, nor run with an operator down. |
| Write the records unindexed, then run a relayout (chosen) | A table that started empty needs that relayout for its dictionary anyway. |

Only additions are deferred. I first meant to defer new text under an unchanged title too, but a later deletion would then
miss the old postings, and searches would list a deleted record. The count of unindexed records is in the table, so any
leader starts the relayout. The price: new titles are not found for the length of the import, and an operator that
fails or withholds readiness meanwhile prolongs that until it returns or the owner overrides. The command then exits with 3.

The first threshold was one new title for 20 existing records. Measured, a title takes 0.9 ms in place and a relayout
0.2 ms a record, so it became one for five.

In release 0.4.0, adding a tenth to the production table in place was far from its end after nine minutes (`multi-host-run.md`), so the threshold was measured again.
`experiments/deferred-index/measure.sh` added titled text of 4 KB to 400,000 records, with all nodes on 32 idle vCPUs without GFNI. The two builds alternated three times.

| New records | In place, s | Deferred, s | The host's CPU time with its set-up, deferred over in place |
|---|---|---|---|
| 5.5% | 60, 60, 59 | 83, 84, 84 | 0.95 |
| 10%, on another host | 115, 80, 115 | 121, 118, 66 | 0.71 |

We guessed one for twenty, which the first row refuted. The durations are equal at about one for ten, and the CPU times at about one for twenty, so it is now **one for twelve.** The gain is for imports of 10% to 20%, and for
leaders with few cores. That is an extrapolation: the production table's growth has not been repeated.

## Smaller changes, each by itself

| Change | Before | After |
|---|---|---|
| Reserve 1.4 times the capacity if a relayout follows, so that few rows overflow (1M x 1 KB) | 1,965 MB rewritten; mirrors 270 s | 592 MB; 175 s |
| Charge the pacer for changed rows without their padding (75,000 x 4 KB) | 296 MB, or 9.3 s at the cap | 173 MB, 5.4 s |
| Level 6 instead of 15 without a dictionary (from the table in `compression.md`) | ratio 2.42 | 2.39, about seven times as fast |
| 40 requests in flight instead of 16, which were acknowledged together and left the leader idle | 74 versions | 30 versions |

An automatic relayout once began in an import's first second, before the rate of changes showed it. The policy now skips
a check at which the geometry has just changed.

Left as it is: deleting or retitling is indexed in place. Deleting 67,500 of 75,000 titled records took 24 s, in versions
of 50 MB and 2 s each.

## One waiting editor

The limit was the cap of five versions a second; a version of one edit takes 6 to 15 ms. Raising the cap would have
multiplied every node's fixed cost for a version under load. A version is now charged a quarter of a token for each small
request, up to one token. 200 titled `tpir put` commands in a row ran at 20.3 a second at load 110, and 16.6 at load 150.
At 8.3 edits a second, the p99 of an acknowledgment is 62 ms, against 208 ms in format 1. The log's history is counted in
versions, so its default rose from 600 to 2,400.

## 833 edits a second

1M x 1 KB random, 20 s of `tpir bench` edits. The leader's figure includes the benchmark's listing of all keys, 3 to 4.5 s.

| | Leader | Each follower | Each mirror |
|---|---|---|---|
| As ported | 43 s | 3.9 s | 4.1 s |
| No thread pool for a small request; the leader keeps its transition and planners for the commit | 16 s | 2.5 s | 2.8 s |

The followers' and mirrors' code did not change, so their gain is the host's noise, and the leader's is nearer 1.8 times
than 2.7. The two changes were not measured apart. I expected the repeated validation to matter most, but the profile's
top was the scheduler: my port had joined two rayon tasks for every request, which woke 32 threads. The interactive
requests of a version now update the index together.

Mirrors hash each changed row four times. Two of those check the bytes that become a scan server's delta, so they stay.
On a text table, compressing the benchmark's random 4 KB values at level 15 is half of the leader's time. A quick test for
incompressible values would remove that from the benchmark but not from real text, so there is none.
