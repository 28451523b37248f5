# Slow disks, changing layouts and key rotation

By an independent model tester, on commit afa598e with default options and busy, shared cores. Causes come from reading the code.
"Fix" is a suggestion. No run lost an edit, returned a wrong byte or went backwards.

## F821. A mirror with a slow fsync falls behind without a bound, and two other faults then stop lookups
B5, C13, R4. `storage/slow_mirror_falls_behind.py`. A preloaded library adds 60 ms to each fsync of mirror 5, at 8.3 small edits a second.
The mirror stays ready, and loses about three versions a second. After 150 or 240 s, operators 6 and 7 crash. Five honest operators remain.
- Lookups are refused with "no five operators serve a common version", and edits wait: 109 and 126 s, 2 of 2. Release 0.3.0: 107 s, once.
- With `--scan-servers`, only the two operators' scan servers crash. Edits continue, and the refusals had not ended after 217 s (one run).
- Control, in which the disk becomes slow only at the crash: no refusal, once for each variant.
- The threat model's limit "less than 30 s apart" covers the refusals. The brief has no such limit, and no document states a need for fast fsyncs.
- Cause: `append_versions` commits each version of a backlog alone, with two fsyncs of the log and one of the high-water mark. The leader
  waits only for the fastest five mirrors. By that count, 40 ms is the limit at 8.3 versions a second, and 17 ms at 20. One run with 25 ms
  reached only 10 edits a second, and had no refusal.
- Fix: one commit and one update of the mark for each fetched batch.
- It needs one operator with a slow or throttled disk. The outage grows with the time for which the disk has been slow.

## F822. A follower with a slow fsync falls behind without a bound, and one crash then stops edits
R4, R5. `storage/slow_replica_stops_edits.py`. The same disk and load, on one follower of three replicas. After the other follower's crash
no edit is acknowledged for 142 s, and after the leader's for 90 s, once each. Release 0.3.0: 83 s, once. In the control, the disk becomes slow only
at the crash, and edits continue. `tpir status` warns beforehand with exit code 5, and the follower's `/readyz` alternates.
Cause: as F821, and `handle_append` refuses entries while 64 are unapplied, so the follower cannot complete a majority until it has caught up.
Fix: as F821, for copied versions and for applied entries. Five replicas were not run.

## F823. (minor) Nodes adopt a long root chain whose oldest documents an operator has dropped
B5, O12, O13. `storage/shortened_long_chain_excludes_readers.py`. After 90 root rotations the chain has 43 KB, and the nodes have that
deployment file. The owner rotates the signing key. Before `owner publish`, an operator that has the new public files offers the chain without
five documents. A reader with the first `client.toml` is then refused as outdated, also after a second publication, which exits with 0.
2 of 2; the control passes, once. Release 0.3.0 has it too, once. Cause: `may_be_trimmed` accepts any genuine chain above 32 KiB.
Fix: keep the node's own older documents while they fit. It needs about 70 root rotations.

## Tried without a find
`faults/random_geometries.py` starts from one record, and edits values of 0 to 128 KiB with mass deletions, deferred titles, reservations and
row widths from 64 bytes. It compares long-lived Python readers' results and a final export with the acknowledged edits.

| Runs | Faults | Record |
|---|---|---|
| 8 of 100 to 150 s, with 1, 2, 3 or 5 shards | Two liars in five runs (`silence`, `false-ranges`, `alternating`, `stale-answers`, `cancelling-errors`); 100 kills, pauses and lost disks; 33 rotations of the signing key with retirement | 3,152 edit requests, 5,972 lookups, 1,053 searches, 44 relayouts. One `decoding_timed_out`, and no other refusal |
| `faults/random_faults.py 31 200` | 41, drawn from kills, pauses, partitions and damaged or restored disks | 1,409 edit requests, 1,870 lookups, 341 searches, 369 API reads, 24 relayout requests |

These records check B2 to B5, B9, C7, C9, C13, R4, E1, E2, E4, E6, E17, E18, E21, S2 and the first clause of O12. They do not check:
- Privacy and timing (B1, B12, C1 to C6, S1), capacity and overload (B8, C19 to C21, C24, R18), or memory errors (C18).
- Power loss (R1), the loss of every publisher disk (R2), disk bounds (R16), or liars between nodes (R10): these liars lied only to readers.
- The other editing, search, client, tool and GPU promises.

## Leads
- A scan server that gets a version before the root document with its key drops its matrix and reloads it (logged twice, on nodes under faults).
  At production size that costs a whole load; asking its mirror for the document first would not.
- From reading: a follower that misses a relayout's draft stays ready while it copies the table, and blocks a majority as in F822.
- From reading: F821's mirror fails every relayout, and makes `owner publish` refuse a retirement.
- From reading: a scan server whose load lasts longer than 2,400 versions, 2 minutes at 20 a second, may reload without end.
- From reading: an operator that claims a draft and withholds receipts pauses edits for 2 s in every 7, until the relayout fails.
- Not tried from the previous report: replacing most replicas at the same group size, and a replica that missed the migration and a rotation.
