# F821, F822: a node with a slow fsync fell behind without a bound

## Found by

An independent model tester; see [the report](../finds/twelfth-core.md).

## Symptom

With fsyncs of 60 ms and 8.3 edits a second, a mirror (F821) or a publisher follower (F822) lagged by hundreds of versions
after a few minutes. Once other faults made a quorum depend on it, lookups or edits stopped until it had caught up.

## Cause

Each version had its own commit, also in a backlog: two fsyncs for the store's log and one for the high-water mark, and on a
publisher one more for the history. The fastest nodes set the rate of versions.

## Fix

`Store::append_batch` writes up to 64 versions or 32 MiB of rows in one transaction, and then updates the mark once.
`append_versions` uses it for each fetched reply. The Raft state machine stores the history of the waiting committed entries
(up to 64, or 1 MiB beyond the first) in one transaction, and then offers their versions to `append_batch`. A node that
falls behind therefore gets larger batches. Nothing waits for a batch to fill.

## Why it is safe

- The order is unchanged: commit the log in two phases, fsync the mark, expose the view. Receipts, heads and the feed all come
  from that view, and the Raft checkpoint advances after it.
- A batch is one redb transaction with the same entries as before. A power loss keeps all of it or none. Before the mark's update,
  it leaves a table that is ahead of its mark, and opening raises the mark, as it did for one version. No format changes.
- Each version gets the same checks, against the rows of its uncommitted predecessors. The batch ends before the first that fails,
  and before a change of layout. Its own turn then reports the error or switches the layout.
- The writer's Merkle trees and indexes advance before the commit, under the writer's lock. Older views ignore index entries above
  their version. After that point only an I/O error or damage can occur. The first stops the store and the second invalidates
  the table, so the advanced state is never used.
- A publisher signs only committed proposals whose history is durable. A signature leaves the process only through the store.
  History that is ahead of the table was possible before, and readers are bounded by their view.

## Cost

The first version of a batch is exposed only with the last. A batch keeps up to 32 MiB of rows in memory, old and new, in addition to its last
version. If the newest slot of the mark is damaged, the other slot can be a batch behind instead of one version.

## Test

`batches.rs` in the store's tests, `a_backlog_is_stored_in_one_commit` in the mirror's, and
`a_backlog_is_applied_in_one_commit_with_all_its_history` in the publisher's. With the fix, `slow_mirror_falls_behind.py` and
`slow_replica_stops_edits.py` showed a lag of at most 8 versions and no refused lookup. Edits paused for 3 s after the leader's crash.

At 20 edits a second and fsyncs of 100 ms, a mirror and a follower that were killed ten times lagged by at most 19 versions, and
restarted with every version that they had reported. The harness's scenarios `all-killed`, `torn-writes`, `disk-faults` and
`all-killed-disks-lost` pass with seed 2. A first run of the first three, with unoptimised nodes at a load average near 280, lost
nothing but failed because one search took 5.001 s.
