# The store: segment files and a patch log

All figures are from the busy shared 32-vCPU host (load average 15 to 250), whose disk wrote 230 to 320 MB/s. Byte counts
are reliable; times are single runs unless several are given.

## Problem

A local cluster keeps ten stores on one disk. A row is 22 KB at reference size and about 60 KB at production size, and
an edit changes one record in it. At the pacing cap of 32 MB/s of changed rows, rewriting rows would need 320 MB/s before
any overhead, which is the whole disk.

## Options

`experiments/redb-rows` stores whole rows in redb, without hashing or a log. `store_benchmark` runs the real store. Both
hold 1.04 GB and commit 100 versions of 167 uniformly random updates, five a second.

| Design | On disk | Written to load | Written per edit | Commit median, p99 |
|---|---|---|---|---|
| One redb value per row | 1,630 MB | 3,267 MB | 62 KB | 20, 28 ms |
| Rows in 8 KB values | 1,230 MB | 2,520 MB | 48 KB | 29, 49 ms |
| Rows in 4 KB values | 1,239 MB | 2,479 MB | 47 KB | 37, 74 ms |
| One value per row, 57.5 KB rows, 107 updates | 1,180 MB | 2,361 MB | 118 KB | 49, 97 ms |
| **Segment files, patches in redb** | 1,042 MB | 1,042 MB | 1.6 KB | 11, 21 ms, with validation |

The last row ends before compaction starts. Over 2,500 versions of 292 updates it wrote 6.6 KB per edit, the directory
reached 1,747 MB, and commits took 42 ms (p99 159 ms) as the host's load rose to 100. Ten stores at 833 edits/s would
therefore write 55 MB/s, against 390 MB/s for the best redb layout (extrapolated).

fjall was not tried, because of the recovery bugs noted in the starting design. A log in plain files was not tried either:
redb already provides atomic commits, read snapshots and space reuse.

## What it costs

A read applies the row's pending patches. Reading all rows on one thread took 0.20 s after loading and 2.2 s after the long
run, on a host that had become much busier. A row with eight pending patches gets its whole image logged with the next
one, which bounds the cost for a hot key.

Whole-benchmark CPU seconds with 400,000 records and 96,000 updates, the variants running side by side, three rounds:

| Variant | CPU seconds |
|---|---|
| Decode and encode the row for each patch; 16 KiB log chunks | 24.1, 24.0, 22.7 |
| All patches in one pass | 24.0, 23.5, 22.1 |
| One pass, 8 KiB chunks (chosen) | 20.9, 21.7, 20.4 |
| One pass, 4 KiB chunks | 22.2, 21.7, 20.4 |

I expected the single pass to matter most. It gave 2%; copying less per log read gave 10%. Before both, the profile had
no entry above 13%: page cache copies, allocation and BLAKE3.

## In a cluster, 1M x 1 KB

| Run | Result | Per mirror |
|---|---|---|
| 30,000 edits/hour | acknowledged p50 200 ms, p99 348 ms | 0.03 cores |
| 833 edits/s, 15% inserts, load 110 | p50 381 ms, p99 1.1 s | 0.23 cores, 2 MB/s written |
| 833 edits/s, no inserts, load 110 | p50 1.8 s, p99 2.9 s | 0.22 cores |
| 833 edits/s, load 220, an earlier commit | a third timed out | 0.1 cores |
| Import changing 200,000 records | 37 s | 8 CPU seconds, 223 MB written |

The leader used three to four times a mirror's CPU in the runs at 833 edits/s. With 100,000 records in memory-backed
files, that rate gave a p99 of 332 ms.

A mirror's peak memory reached 0.93 GB at that rate, although its caches total 48 MB. I first blamed duplicate downloads
during a slow append; removing them did not lower it. On a smaller table the memory stayed resident after the load ended,
which suggests the allocator's per-thread heaps. Four I/O threads instead of 32 gave 194 to 209 MB against 232 to 265 MB
at 100,000 records (three mirrors each, same cluster). It was not measured again at full size.

## redb 5.0.1, checked against its source

- A plain open may panic on a damaged file. `set_check_integrity_on_open` returns an error instead. It always rebuilds
  the allocator state, so quick repair would only slow commits down, and is off.
- That open ends in a durable commit, so a commit that a killed process left in the page cache is fsynced before use.
- With one-phase commits, damage to the newest commit is silently rolled back. Two-phase commits report it.
- Reads verify no checksums, so every value carries its own.
- The write buffer is half the cache. Loads in one large transaction wrote twice the file's size, presumably because
  spilled pages are written again with their checksums.
- Dropping a `Database` invalidates its read transactions, so each view keeps the database alive.

## Rules and constants of release 0.4.0

### The data directory

A commit writes only the version's patches, which are merged into the segments in the background. A node that
lags commits up to 64 versions at once, so a slow fsync does not limit its rate. A snapshot is refused
without room for one more copy of the records. [Disk space](../docs/configuration.md#disk-space) has each node's needs.

### Disk faults

A publisher also checks 2.5 MB/s of `history.redb`. It exits if it finds that file or `raft.redb` damaged, and
its next start copies what they held from the other replicas. It keeps a damaged history and retries it, until the copy has no
gap or needs the space. If it opens again and a copy would not fit, the replica moves it back and exits. While a new file cannot be read either, the start fails and replaces nothing.
