# Growth and bulk import

## Incremental growth instead of prepare and activate

The first design re-laid out a full table in two steps and served both layouts in between. It was rejected on paper,
not built. Scan servers would need twice their memory, against a target of 1.3 times. Mirrors, snapshots, recovery and
the client's version choice would each need a second state that rarely runs. And to make so costly a step rare, the
table must grow by a large factor, which leaves the fill far below 90% for most of its life.

Instead, probes map to rows by a consistent hash, and the row hash ignores padding. Adding a row moves about one row's
worth of records, widening moves none, and both are ordinary versions. The directory has its own row count, because the
geometry's step of 128 rows would move 2,600 records and rewrite over 50 MB at reference size.

The cost is that moved records come from random rows. Growing to 1M x 1 KiB in requests of 500, with no reservation,
rewrote 4.6 rows per record in memory and ended at 93.2% fill. By extrapolation that is over half an hour at the pacing
limit. So import reserves capacity first and sorts its edits by row: 0.18 rows per record.

## Failures

- Widening whenever the ideal width was 4% larger, by at most 12%, left a 200,000-record table at a width of 8.84
  records, with 85.5% fill. The rule now compares capacities, and allows a step of 30%.
- Any request consulted the row estimate, which rounds the mean record size up. At reference size 21 records fill all
  but 6 bytes of a row, so one slightly larger record made the estimate 20 records a row. That asks for 5% more rows, or
  50,000 moves, in one version. It is the likely cause of a run with 18 s edit latency. Only additions of over 0.5% of
  the table now use the estimate.

## Measurements

Local cluster of 17 processes on tmpfs, 1 KiB values, on a shared 32-vCPU host. Changed bytes are the publisher's
counter in the first run.

| Import | Changed rows | Load average about 190 | Load average about 90 |
|---|---|---|---|
| 100 records to 1M | 3.86 GB | 249 s | 147 s |
| 20% changed, equal sizes | 1.10 GB | 81 s | 55 s |
| 20% changed, sizes within 10% | 2.25 GB | 119 s | 93 s |

`tpir bench` looked up the first 100 keys at 50 a second. The first run had 2 refusals (overloaded) and 0 wrong in
10,017 lookups over the first 200 s, with p99 1.0 s. The second had 0 refusals and 0 wrong in 14,742 over all three
imports, with p99 673 ms. The likely cause of the refusals is CPU starvation, since scan servers shed load above 64
queued queries. That was not confirmed.

Titles were the worst gap. Each word of a title changes a random index page, so each request rewrites much of the
index. Five times larger requests cut 100,000 titled records from 1.63 GB to 0.75 GB of changed rows (143 s to 29 s in
single runs). Once the index exceeds about 64 MB of rows, requests can no longer cover it, and each title costs several
rows. By extrapolation, importing 1M titles into a live table takes hours. Fixing that needs deferred index updates in
the publisher.

Not tried: predicting in the importer which records overflow their first row. They cause 2.7 GB of the 3.86 GB.
