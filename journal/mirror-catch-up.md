# Catching up from sources that may lie

## Problem

A mirror pulls from three publishers and six other mirrors. Two of the six may lie, stall or claim versions that they
never deliver. It must not report a stale head after a restart, and the liars must not be able to keep it from serving.

## Options

These were compared by argument and by tests, not by timing.

| Question | Rejected | Chosen |
|---|---|---|
| How to pull | A long poll that returns data from every source: nine copies of each version. One preferred source: a stall blocks everything until a timeout. | Every source has a task that polls only the head. Tasks take turns to fetch, and wait at most 300 ms for a turn. |
| Catch-up target | The highest claimed head: a liar claims `u64::MAX`, or shows a signed version and withholds it. | Count the sources whose lowest claim since the start has been reached. |
| Head when cut off | None after a timeout: lookups would stop with the publishers. None once a newer version is known: a liar could silence a mirror. | Its own head. The quorum argument needs only that the head covers its own receipts. |
| Snapshot verification | Check the root at the end: a liar wastes a whole transfer with one wrong byte. | Leaf hashes first, so each row is checked on arrival. Request ids follow a hash chain, newest first. |
| Version verification | Parse, then apply: a liar can add no-op patches, and an empty `Vec` costs 1 byte on the wire and 24 in memory. | The manifest has a hash of the encoded changes, checked before parsing. |
| Superseded suffix | Undo through the log: more code for a rare event, and scan servers reload anyway. | A snapshot. |

## Mistakes found while writing it

- Receipts had no lifetime. A mirror could send one, lose its disk, catch up with five mirrors that lacked the version,
  and have the old receipt complete the acknowledgment. Two honest copies would remain. Receipts now expire after 4 s
  by the publisher's clock, and such a mirror waits 4.4 s before it counts other mirrors.
- "Snapshot required" needed no proof, so a liar with a false head could occupy the only download slot. It now carries
  a signed newer manifest.
- The wait before a snapshot was to restart on any progress. A liar could have fed old versions one at a time.

## What the model checker found

The mirror rules, the lease and the vote bound held as first written. The publisher's first recovery rules (a new epoch
only when the Raft log did not know the head, numbered from the clock) could lose an acknowledged edit in four ways:

1. After two losses of every disk, a retry was acknowledged below an epoch that the first recovery had signed.
2. An adopted genesis began no epoch, so version 2 was signed twice.
3. A liar supplied genesis to an empty publisher, which then applied the weaker quorum meant for a new table.
4. After a rollback of every replica, the log did know the head, so no epoch began.

Every leader now begins an epoch, and the model of those rules holds. The checker also made the fault limit exact: a
mirror with an old disk counts as one liar, while lost disks (three were checked) do not count.

One property was too strict at first: "every higher version contains the acknowledged one". A superseded empty version
may lie between a retried edit and the epoch that confirms it. The freshness property now covers any version that a head
leases, and the other one applies only to the highest version.

## Left undone

A snapshot does not resume, and one damaged row costs a whole download. Sending only the rows whose leaves differ would
fix both, and would stop a liar from wasting a transfer by ending it just before the last frame.

## Rules and constants of release 0.4.0

### Untrusted sources

A second source sends the same versions only if the first has stalled for 1 s or taken 8 s (0.3 s and
2 s for a mirror). One snapshot is downloaded at a time, so when no publisher is reachable, each liar can delay a
rebuild by one slow transfer: about 9 minutes for 8 GB. `tpir_mirror_pull_failures_total` counts failed or rejected replies.

A snapshot keeps its source from reusing disk space. The source ends it once [R bytes](../docs/configuration.md#disk-space) have been
written meanwhile, or up to T + R if its disk has room to spare.
