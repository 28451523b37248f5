# Finds in the core, at 0bfc92d

By an independent model tester, on the unchanged programs with default options. Nodes had an `RLIMIT_DATA` of about 3 GB
(in F406, only the publishers; the runs of 0.3.0 had none, except in F406). Release 0.3.0 has each bug too (one run each). "Fix" is a suggestion.

## F401. A paused leader resumes its session after the other replicas lost their disks
- Kind: wrong answer, security, hang. Promises: E4, R3, R2, R4.
- Steps: pause the leader. The others fail over, correct a dose and revoke a credential. Empty or restore their disks, start them, and
  resume the leader. All seven mirrors stay healthy.
- Got: `/v1/read` returns the old dose, the revoked credential exports, and edits stop. They stay stopped after every replica restarts,
  and `table recover` names a rollback or a stolen key. In 0.3.0, the restart ends it.
- Repeats: a race. 5 of 6 with the final script. With SIGSTOP alone or with backups, about 4 in 10. Control (the leader restarts) always passed.
- Cause: the mirrors are compared only when a session begins, and the emptied replicas confirm the old session before `wait_until_isolated`
  ends it. `record_leader_reply` then completes their marks, which erases the evidence of the loss.
- Fix: end the session when a follower's log reverts or the lease has lapsed, and run `wait_until_superseded` throughout.
- Script: `storage/paused_leader_resumes_stale_session.py` (root, nft, ss; 80 s; give it 3 attempts).

## F402. A replica that was cut off, and not restarted, never learns that most marks are incomplete
- Kind: loss. Promises: R2 (restored backups lose nothing while one copy survives), R3, R7, B9.
- Steps: cut off one follower and two mirrors, and edit. Restore the other two replicas and three mirrors from file backups, or empty them.
  End the partition while the two mirrors that hold the edit are down. Nobody lies.
- Got: the follower leads and signs on. After the two mirrors return, lookups give the old dose.
- Repeats: 3 of 3. Controls (the follower restarts): edits wait, and nothing is lost.
- Cause: `poll_sources` asks no replica if `!is_cold_start` and its own mark is complete, so `are_most_marks_incomplete` is false.
  From reading, F322's guard has the same gap.
- Fix: always ask the replicas.
- Script: `storage/running_replica_ignores_lost_majority.py` (root, nft; 50 s; also `--lost-disks`).

## F403. (minor) A compaction that hangs in `log.redb` goes undetected
- Kind: hang of edits. Promise: R5. A gap beside F32 and F324.
- Steps: block the leader's fsyncs of `log.redb` so that a compaction meets the fault before an edit does.
- Got: no edit in the 60 s watched. The leader stays ready.
- Repeats: 2 of 2. Control (an edit meets it first): a handover.
- Cause: `compact_segment` commits `truncate_log` under the writer lock, untracked. The sequencer blocks in `with_state`, before any tracked write.
- Fix: let the disk monitor wait for the writer lock, as it does for the mark's.
- Script: `storage/compaction_write_hang_undetected.py` (cc; 80 s).

## F404. One surviving, outdated replica loses an edit that survives the loss of every publisher disk
- Kind: loss. Promises: R3 (the row with two liars, two lost mirror disks and every publisher disk lost), R7, B9.
- Steps: stop one replica and two mirrors, and edit. The other two replicas and two mirrors lose their disks. One operator lies by running its
  mirror from an earlier directory. Start everything but the two mirrors that hold the edit.
- Got: edits continue. After those mirrors return, lookups give the old dose.
- Repeats: 2 of 2. Control (the third replica loses its disk too): edits wait, and nothing is lost.
- Cause: the survivor's mark yields `PublisherLog::Complete`. With most marks incomplete, `has_quorum` needs three intact mirrors among five,
  which two outdated ones and one liar supply. This is a cold start, so F402's fix does not cover it. The model has one Raft node.
- Fix: if most marks are incomplete, require five intact mirrors or all seven.
- Script: `storage/stale_replica_lowers_mirror_quorum.py` (45 s).

## F405. (minor) A relayout does not wait for a shard that has stopped polling
- Promise: E21.
- Steps: with two shards, cut one shard of each of three operators from its mirror for 15 s. Run `table relayout` without options.
- Got: it switches and exits with 0. All three shards then drop their matrices and load again. Refusals were not measured.
- Repeats: 2 of 2. Control (both shards are cut): it waits, and nothing reloads.
- Cause: `have_loaded_draft` uses `is_covered` only if some server is pending.
- Fix: always require it.
- Script: `faults/relayout_ignores_missing_shard.py` (root, nft; 30 s).

## F406. Cancelled edit API requests escape the limits and abort the leader
- Kind: crash, with no fault and an editor's credential. Promises: C21, E8, R4. It is F57's cause in the publisher.
- Steps: import 4,000 changed records of 4 KB. Eight clients repeat a dry run of its revert with a timeout of 50 ms.
- Got: after 161 to 200 requests, the leader has over 150 threads and aborts on a failed allocation, with a limit of 3 GiB.
- Repeats: 3 of 3, on four cores. Control (the clients wait): 1,482 replies, 26 threads and 436 MiB.
- Cause: `api::state::run_blocking`, `admit_scan` and `read_body` keep their permits in the request's future, while the blocking task outlives it.
- Fix: move the permit into the task, and cancel `ReadProgress` on every history route.
- Script: `storage/cancelled_requests_abort_leader.py` (40 s).

## What held
- `faults/random_faults.py`, 300 s with two shards: 2,876 edits, 3,194 lookups and 612 searches, with no violation.
- An independent checker, twice 240 s with five replicas, and up to two replicas and two operators faulty at once: kills, pauses, partitions,
  hung, slow and failing file operations, and in one run damaged files and lost disks. It checked 2,116 edits without retries, 2,784 conditional puts,
  2,758 reads, 1,621 lookups and 111 revocations against B2 to B5, B9, E1, E3, E4, E6, E18 and E24. No violation. Only about seven relayouts
  completed, and its export requests were malformed, so E17 was checked only by the first run's final export.
- 75 random partial partitions with a connected majority: edits always resumed, at worst after about 26 s and two handovers.
- Three imports of 100 MB and two relayouts on shared cores: no refusal, reload or snapshot.

## Leads
- Sixteen concurrent, oversized JSON bodies (3 million keywords) got 413, but took the leader's peak to 2.1 GB. Seen once.
- From reading: with a hung disk, a scan server's first suspension holds `state_files`, so ending it never applies (beside F306).
- From reading: a mirror or publisher whose state volume hangs or is full applies no revocation.
- From reading: `install_snapshot` drops unapplied entries without saving their history, unlike `replace_log`.
- From reading: `set_draft` and `discard_draft` hold the writer lock untracked, like F403. A resumed leader can order a draft's discard for about 3 s.
- From reading: a copied batch may keep the leader's date (F24).
- Only read, not attacked: F302 to F306, F321, F24, F31, F55, F58, F62, F94 and F96. Of F56 and F305, only the journal was read.
  Privacy, capacity and the clients' promises were not checked.
