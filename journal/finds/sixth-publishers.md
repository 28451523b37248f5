# Finds in the publisher's fixes, at e8e518e

By an independent model tester, on the unchanged programs with default options and three replicas. The scripts are in `reproductions/storage/`.
Disk faults come from a preloaded library (`file_faults.py`), not from a block device. "Fix" is a suggestion.

## F321. After F201's read errors, restoring the quarantined history fills every disk, and all replicas exit at every start
- Kind: all edits stop until the disks are enlarged; nothing is lost. Promises: R4, R6, R16 (the documented size has room for one history). From the fix of F201; 0.3.0 has no quarantine.
- Steps: disks of 880 MiB with a history of 452 MiB and 370 MiB free, which is the documented size for that history. Reads of `history.redb` fail for 5 s on every replica. No byte changes.
- Got: each replica copies its intact file until ENOSPC. About 60 exits in 60 s, and no edit. Deleting `damaged-history-*`, the obvious remedy, would destroy the only copy of the oldest history.
- Repeats: 3 of 3, two with `--staggered`. Control (disks of twice the size): recovers. It needs a history larger than the free space, so over about half of the disk.
- Cause: `Quarantine::restore_batches` needs room for two copies, and `copy_all_from_peer` never checks the disk. The only escape is for batches from a peer.
- Fix: if the quarantined file opens, merge the small new file into it and swap them. At least stop copying at the reserve.
- Script: `quarantined_history_fills_disk.py` (root, cc, 2.7 GB of tmpfs; 150 s).

## F322. A leader that knows that most replicas have lost their disks exports an old version, also to a revoked credential
- Kind: wrong answer, security. Promises: E4 ("a read includes every acknowledged edit"), R3, R2. From the fix of F103; 0.3.0 has no export session.
- Steps: one replica and two mirrors are down. Correct a dose and revoke a credential. The other two replicas lose their disks. All replicas start, and reach only those two mirrors.
- Got: `tpir export` exits with 0 at version 3, without the acknowledged correction. The revoked credential exports the table too. An owner who rebuilds from that export loses the edit.
- Repeats: 4 of 4. Control (the disks are kept): the correction is exported, and the credential refused.
- Cause: `compare_with_mirrors` begins the export session for any `PublisherLog::Complete`, which the left-behind replica's mark yields. Unlike `has_quorum`, it ignores `are_most_marks_incomplete`.
- Fix: require a majority of complete marks, or the mirrors' quorum.
- Script: `export_omits_acknowledged_edits.py` (15 s).

## F323. Once the holders of a draft drop it after the switch was logged, edits stop for good
- Kind: permanent hang of all edits. Promises: R6, R2, R4. Release 0.3.0 has it too (1 run).
- Steps: kill the replicas after a relayout's switch is in the Raft log and before it is applied; a blocked write fixes that moment. At the restart, reads of one segment of each table fail for 3 s.
  With `--lost-disk` instead: one replica is down during the relayout, the leader loses its disk, and the third has a truncated segment in its table. Its draft is undamaged.
- Got: "no replica or mirror has delivered the version that this replica needs", also after another restart. `tpir table recover` prints "no leader is waiting for mirrors".
  Deleting every `raft.redb` ends it, which no message or procedure suggests.
- Repeats: 2 of 2 for each variant. Controls (only killed): edits resume. Without a hung disk, the window is short.
- Cause: `Shared::load_draft` (store/src/shared.rs) deletes an intact draft on `NoTable`, and `promote_table` drops it with any snapshot. `append_version` then waits for a version that nobody has signed,
  before the comparison, where no override applies.
- Fix: keep the draft while the table is replaced. For a draft that is really lost, name the remedy in the log and the runbook.
- Script: `committed_switch_without_draft.py` (cc; 100 s; also with `--lost-disk`).

## F324. (minor) A leader whose reads of the draft hang in a relayout's pause keeps leading, and edits stop
- Kind: hang of edits. Promise: R5 ("15 s if only some files hang"). A gap in the fix of F110. Not run on 0.3.0.
- Steps: make three edits while a draft is distributed, and then block the leader's reads of `draft-N/`.
- Got: no edit in the 60 s watched; the leader stays ready.
- Repeats: 3 of 4. The miss was an earlier script that sent one put, probably before the pause. Control (the table's reads hang too): a handover, and the put succeeds.
- Cause: `Member::is_disk_stalled` measures only the table's view. `plan_switch` reads the draft's while the sequencer is paused, without a timeout.
- Fix: measure the draft's view too.
- Script: `draft_read_hang_undetected.py` (cc; 90 s). It imports F323's script.

## What held
- One run of 200 s with 88 consecutive relayouts, under kills of up to all replicas and two mirrors; lost disks, marks and Raft logs; truncated tables and drafts; and 3 s of read errors.
  955 acknowledged edits and 280 lookups: no lost edit, wrong answer, refusal or gap in the history.
- Once each on the leader: hung reads of `history.redb`, `raft.redb` and `log.redb`, hung fsyncs of segments, reads of 1 s, and fsyncs of 1.5 and 3 s. Edits continued, or the leader changed.

## Leads, from reading only
- `search_replicas` deletes a quarantined file on a full disk once a peer has delivered any batch, although that peer may have only a part. F321's runs did not reach it.
- A damaged quarantined file stays, and is read every hour, if the history has a permanent gap, as after a migration.
- After a block-level rollback of every replica, F322's export needs no lost disk, since the session also ignores a cold start.
- `pull_logged_snapshot` discards its partial download at each doubling of a 4 s timeout.
- After a handover for failing appends, a group of three with one dead replica may have no leader for 15 s, since the longest log defers its campaigns.
- Not run: overrides (F94), block-level rollbacks (K3), clock steps (F24), forgeries and retirements (F96, F241, F246 to F248), migrations and upgrades (F25, K10, F244), F31, F32, F109, F147, F202, F203, F245 and K31's power losses.
