# What the fixes after 0.3.0 cost

Commits 338c9c1 and f958d24, alternated three times each on one otherwise idle host with 32 AMD EPYC cores (AVX2 kernel), which
ran all 17 nodes and the load generator:

```sh
scripts/benchmark --synthetic 1000000x1024 -- --rate 1000 --duration 15 -- --rate 3000 --duration 15
```

| Median (range) | 0.3.0 | With the fixes |
|---|---|---|
| p50 at 1,000/s, ms | 110 (110-116) | 118 (117-121) |
| p99 at 1,000/s, ms | 136 (131-145) | 137 (137-143) |
| p99 of an edit's acknowledgment at 1,000/s, ms | 59 (41-269) | 49 (44-53) |
| Lookups/s served of 3,000 offered | 2,994 (2,986-3,018) | 2,769 (2,649-2,847) |

Commit d2bde52 had a p50 of 117 ms against 107, and served 2,802 a second against 2,983.
An earlier comparison, of 095e1da on a noisier host, had overlapping ranges. With 200,000 records at 200/s, the p50 is 48 and 50 ms.

No answer was wrong. At 3,000/s the host is saturated, and both commits refuse the rest. The load generator has no floor file and
is no JavaScript client; the files in [bugs](bugs) have the costs for those.

## Other costs, as of release 0.3.1

**Publishers and mirrors**

- If most replicas leave the publisher group, edits wait until five mirrors have run for 4.4 s with the new `publishers`. While a replica
  moves, a restart can pause edits for a few seconds. A new group's first edit waits up to 3 s.
- Each version takes one more fsync. Database files take a CRC for each page, and 1 MB of memory for each GB.
- A replica that was restored, moved or lost its mark waits until all others reply; start an empty replacement for one that is gone.
  With a gap in its history, a replica is not ready until every other has replied once.
- After a restart of all replicas, three of the five agreeing mirrors need intact disks. Unless half the replicas show complete
  high-water marks, all five do. Otherwise edits wait for all seven mirrors or the override.
- After a rollback of every replica's volume, edits wait until you delete the high-water marks.
- History expires by age only with a majority of the replicas. The hashes of expired edits are limited to a quarter of
  `history.max_bytes`; beyond that the oldest become a gap.
- Beside a leader of 0.2.0, a mirror with a lost or copied disk needs five other mirrors. A new table needs publishers of this release.
- Log lines are dropped while 16,384 are waiting to be written.

**Editing**

- More imports list a `keep` or a conflict. Imports, restores and reverts read more history, and a small import takes about a second
  longer.
- An import writes a record that it confirms once more, so a new credential's first import may rewrite the table. A revert does the same
  for records that were edited later. Both take time and history.
- After a loss of history, reverting an import with a chosen `--import-id` needs `--allow-incomplete` until the loss expires.
  Default ids look like `v812-3fa9c2d41b07`.
- A record that would multiply the matrix needs a relayout first, and `edits.max_table_bytes` also limits the matrix.
- A revert exits with 3 if a record is edited so often that the revert cannot be recorded for it.
- Keeping a `--row-bytes` that records nearly fill takes about a seventh more matrix, and can cost an edit about 100 MB of rewritten rows.
  Records of over two thirds of a row can take far more matrix, or still widen the rows.
- Key prefixes that are not ASCII may take 23 KiB in all, not 32 KiB. On an index of 0.2.0, setting pins needs every publisher
  upgraded and running.

**Scan servers and tools**

- A scan server's start, `tpir editor`, `owner suspend` and `table recover` wait up to 2 s for a silent node.
- With shards, readers see a version up to 0.2 s later.
- Delays and losses cause shedding only if ten clients share them, so a benchmark of a saturated link needs ten connections to each server.
- A scan server whose I/O threads are saturated refuses lookups that it used to answer seconds late. Scan threads have niceness 5 instead of 10.
- With two operators down and the `portable` kernel, `scripts/measure-overload` had about 4% of its lookups refused (1.6% to 5.5% in four
  runs, 200,000 x 1 KB), and 0% to 23% when 1 reply in 50 also stalled. Release 0.3.0 had no refusal in two runs.
  The likely cause is that kernels without GFNI now verify their lookup tables.
- Anonymous clients' HTTP/2 frames and HTTP/1.1 headers are limited to 16 KiB.
- `TpirTableDamaged` lasts until an hour after a restart.

**Readers**

- A result may wait for a slower operation that shares its floor, also for one of another process or tab.
- While results wait, as on a slow disk, concurrent lookups and searches may read a version that is up to 5 s older.
- The page's deadlines add 0.1 s to a guide and 0.2 s to a search. A process that is suspended repeatedly waits up to 1 s for each deadline.
- A line that mixes writing directions wraps around a phrase with numbers. A long search term may list fewer hits.
- A browser that cannot store its floor refuses with `floor_storage`, unless its settings block storage.
- With three operators down, a refusal takes 0.4 s. A shed lookup takes one more round trip, and a lookup that met a liar up to half its
  latency more. A burst from a new client can take longer.
- While its configuration is outdated, each new client downloads the root chain from each operator that it asks.
- The bindings copy `max_value_bytes` for each record, and 38 KB for each search.
