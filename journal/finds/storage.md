# Finds at 338c9c1: publisher and storage

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

All scripts import `storage_cluster.py`.

## 1. One replica with a disk from before a publisher recovery puts every other replica into a crash loop
- Kind: crash, hang (edits stop until the operator finds and wipes the one replica that looks healthy). Promises R6, R4, O10; runbook "Restoring files from a backup is also safe". New.
- Steps: back up one replica's data directory. Lose every publisher disk and recover as the runbook says (or delete each `raft.redb`). Make more edits than the old Raft log had entries. Restore that replica's backup (or the old host returns), with all others reachable or stopped.
- Expected: it copies what it lacks. Got: it becomes leader; all other replicas exit with `Raft stopped: when Write Logs: appended entry T5-N1.28; expected index 89`, and again after every restart (40 exits in 30 s with 5 replicas); 0 of 10 edits acknowledged. The restored replica stays `/readyz` 200 at its old version.
- Repeats: 3 of 3 when all replicas start together (the vote bound forces its election). If the others keep running it is an election race: 4 of 6 with 3 replicas, 0 of 2 with 5. Control (backup taken after the recovery): passes.
- Cause: `raft.redb` has no group incarnation, and terms and indices restart at 0 (`create_first_entry`, raft/member.rs:214). The old log's last id (higher term, lower index) outranks the new group's; followers are asked to append below their commit index, and `LogStore::start_write` (raft/log_store.rs:89) returns a fatal error. Log ids of two incarnations can also be equal.
- Fix: give each group an incarnation (for example the epoch version that it first commits, or a random id plus the table version), store it in the header, send it in every RPC and in the vote bound, and discard a log of an older incarnation. Or discard a Raft log whose committed position is below the high-water mark or another replica's.
- Script: raft_log_of_earlier_group.py

## 2. A restored replica is `/readyz` before it has copied the table or the history; replacing disks in turn loses the history
- Kind: loss (history of acknowledged edits), broken promise. Promises R13 ("old: catches up before serving"), O10, O19; runbook "Wait for a replica's /readyz before you replace the next one's disk ... Restoring files from a backup is also safe". New (not K5: every other replica is reachable).
- Steps: back up each replica. Make 2,200 edits. For each replica in turn: SIGTERM, swap in its backup, start, wait for `/readyz`.
- Expected: ready only at the acknowledged version, no gap. Got: ready at versions 221, 296, 257 of 2,405; afterwards `tpir history` has a permanent gap of 1,305 to 1,491 acknowledged requests (no revert, no `--as-before`, imports need `--accept-gaps-before`). With a production table the window is the whole download, minutes.
- Repeats: 2 of 2 with loss, 3 of 3 for early readiness. Control (empty disks instead of backups): ready at 2405, 2505, 2605, no gap.
- Cause: `is_ready = version.is_some() && is_electable()` (publisher/src/replica.rs:129) is true as soon as a Raft checkpoint is installed; `maintain_history` (history/backfill.rs:73) lists gaps only up to the old table's version, finds none, and sets `is_synchronized`. The same `is_ready` feeds `tpir status`.
- Fix: ready only when the store has reached the committed position, the mark and the stored acknowledgment, and the gaps were evaluated at or after that version (store the version at which the history was synchronised instead of a flag).
- Script: ready_before_catch_up.py

## 3. A power loss during a mark update makes an intact mirror count as a lost disk; five restarted operators then refuse lookups
- Kind: refusal. Promises R9, B5; "a torn write loses only itself". New (K27 needs a lost or copied disk; here it is only a power loss, which N12/K41 never simulated).
- Steps: mirror 1 on ext4 (loop). Power loss (EXT4_IOC_SHUTDOWN) between the mark's `pwrite` and its `fdatasync` (widened with strace, like a slow disk), after a journal commit. Restart five operators, no publisher.
- Expected: lookups succeed. Got: mirror 1 logs "the high-water mark was copied or changed; the disk counts as lost", none of the five mirrors reports a head, and lookups are refused (45 s observed; by the code, until a publisher or a sixth mirror returns).
- Repeats: 3 of 3. Control (power loss after the fdatasync): passes. The natural window is narrow: I saw it in none of about 20 random whole-cluster power losses that I searched for it. By the code, a torn slot gives the same state.
- Cause: the slot write sets the ctime, which the journal makes durable independently of the slot's page; `FileIdentity::describes` (store/src/file_identity.rs:41) then finds the ctime above the surviving slot's `max_change_time` (100 ms after the previous write).
- Fix: do not let the file's own writes invalidate it: bind the identity to a second file that is written once and never modified, or fsync a slot with a far bound (a lease) before any write that could exceed the current one.
- Script: mark_after_power_loss.py (root, loop device, strace)

## 4. One operator that reads snapshots slowly fills the other mirrors' disks, and they exit
- Kind: crash, refusal. Promises R16, R10 ("a liar has no veto"), B5/C13, R4. New (K37 only says that the bound is unverified; without a slow reader it held: 125 of 141 MiB).
- Steps: 40 MB table; mirrors 1 to 3 on volumes of 1.5 times the documented 2T + 2R. Operator 7 downloads `/v1/replication/snapshot` from them at 2 Mbit/s (a slow link or a liar) while the owner imports releases.
- Expected: the mirrors stay within the bound. Got: all three exit together with ENOSPC during the fourth import, which fails. By the code, lookups stop 30 s later if nobody restarts them. They work again after a restart. With only 8.3 single edits/s, log.redb grows 6 times faster while a stream is open (0.3 MB/s); for 8 GB the server allows one stream 4.5 hours, and one full import during a mirror's rebuild should retain about 3T (estimated, not run).
- Repeats: 2 of 2. Control (no reader, same imports and volumes): passes.
- Cause: the stream holds a `View` (redb read transaction and every replaced segment file) for 600 s + T / 512 KiB/s (`create_table_body`, replication/src/http.rs:69). Nothing bounds the retained bytes or looks at free space. Scan server loads, exports and relayout builds hold views too.
- Fix: account the bytes written since the oldest open view, and cancel other operators' streams above R or when free space is low.
- Script: slow_snapshot_reader_fills_disk.py (root, tmpfs)

## 5. With one slow mirror among five, edits work until the next failover and never after it
- Kind: hang. Promises R4, R5. New; a deterministic relative of K31.
- Steps: operators 6 and 7 down; each fsync of mirror 1 takes 1.4 s (or of any three mirrors). Edits are acknowledged in 5.6 s. SIGTERM and restart the leader.
- Expected: edits resume. Got: none in 75 s; the leader begins an epoch every 5 s (14 of them, +100 each), and every edit gets 504.
- Repeats: 3 of 3. Control (no failover): passes.
- Cause: `EPOCH_RECEIPT_TIMEOUT` (5 s, leader/sequencer.rs:31) ends the session although an edit may take 20 s; each new session signs a new epoch and so starts the wait again.
- Fix: keep waiting for the same epoch version while the mirrors are compared again, and do not sign another epoch in the same term.
- Script: epoch_timeout_livelock.py (cc)

## 6. A replica never starts if raft.redb or history.redb has an unreadable sector
- Kind: crash. Promise R6 ("It discards damaged files and copies what it lacks"). New.
- Steps: reads of one sector of the file fail with EIO (a bad sector, or bit rot on btrfs or ZFS). Start the replica.
- Got: `error: cannot open .../raft.redb: I/O error: Input/output error`, at every start. The same fault in log.redb or a segment is repaired (control). An unreadable high-water mark also stops the node.
- Repeats: 3 of 3 for both files.
- Cause: `is_corruption` (publisher/src/checked_value.rs:16) omits EIO, which `StoreError::from_read` counts as damage.
- Fix: share one classification of read errors.
- Script: unreadable_sector_stops_replica.py (cc)

## 7. One replica that cannot connect out to three mirrors keeps the leadership for ever, and all edits stop
- Kind: hang. Promises R4, R5. New.
- Steps: 5 replicas, 7 mirrors, all healthy. Drop publisher-4's outbound connections to three mirrors (a broken resolver, route or egress rule; inbound works). Restart the leader with SIGTERM.
- Expected: one of the four unimpaired replicas serves edits. Got: publisher-4 leads and no edit is acknowledged (60 s observed); all 12 nodes are `/readyz` 200, and `tpir table recover` advises `--accept-loss-after`. The fault is invisible until that replica is elected. A stale mirror address in one replica's deployment file does the same, and at the first start it also keeps every mirror from reporting a head.
- Repeats: 2 of 2, and once with stale addresses. Control (the same links cut in both directions): leadership moves on, 4 of 4 restarts.
- Cause: `compare_with_mirrors` (leader/mirror_comparison.rs:34) needs outbound connections and has no timeout; `transfer_leadership_if_impaired` (leader/connectivity.rs:27) looks only at inbound receipts and the disk.
- Fix: count a leader without a session after a few seconds as impaired if it reaches fewer mirrors than another replica does (report outbound reachability in `/v1/status`).
- Script: leader_without_outbound_route.py (root, nft)

## 8. A history.redb restored into a rebuilt deployment hides new edits; `if_unedited_since` lets a stale write overwrite a correction
- Kind: loss, wrong. Promises E6, B9, R13 ("another table: it exits"), O11. New. It takes two runbook steps from the same section: "create a new deployment from the export" and "put the copy [of history.redb] into one replica's data directory".
- Steps: old deployment with a failover and 30 edits; export it and copy history.redb. New deployment from the export, with the copy in publisher-2. Put `dose` (version 4), correct it (5). Restart leaders until publisher-2 leads. `tpir put dose --if-unedited-since 4`.
- Expected: the node refuses the file, or the put gets a failed precondition. Got: the put is applied and lookups return the stale value; `tpir history dose` prints no edits and no gaps. While the table's version is below the old batches', the replica instead copies the same batches in an endless loop, is never ready, and as leader refuses every history request.
- Repeats: 2 of 2. Control (no restored history): passes.
- Cause: history.redb names no table and batches are identified only by request numbers; `insert_batch` (history/store.rs:141) silently drops a committed batch that meets a stored one with a higher version. Batches of a timeline that `--accept-loss-after` abandoned should be mistaken in the same way (not run).
- Fix: store the table id, and each batch's `requests_hash`; check the newest batch against the manifest's request chain at opening.
- Script: history_of_another_table.py

## 9. A replica with a new disk asks only the replica whose disk hangs for the table, and never gets it
- Kind: hang. Promises R6, O10, R4. New.
- Steps: 3 replicas; one follower's disk hangs (fsfreeze); replace the other follower's disk.
- Expected: it copies from the leader or a mirror. Got: every attempt (20 s each) goes to the hung replica; no table after 100 s. The group has lost its majority meanwhile, once the hung replica stops accepting entries.
- Repeats: 2 of 2. Only the first attempt is a race, which the script decides with a 0.4 s pause of the leader; without it, 1 of 3 runs. Control (no hang): ready in 0.3 s.
- Cause: `catch_up_until` (publisher/src/catch_up.rs:55) takes the first replica that answers a head request, never rotates after a failure, and tries mirrors only if no replica answers. The hung replica always beats the leader, which confirms its leadership first.
- Fix: rotate through all sufficient sources, mirrors included, after a failed pull.
- Script: catch_up_prefers_hung_replica.py (root, loop device)

## 1b. A replica that was stopped while the others were restored from backups never rejoins (same root as 1)
- Kind: crash, broken promise. Promises R1, R6; replication.md allows the restore "while each other one is reachable or stopped". New.
- Steps: 5 replicas; back up four; 100 edits; stop all; restore the four and start them; 5 edits; start the fifth with its own intact disk.
- Got: 3 of 4 runs, it exits in a loop (27 exits in 30 s). 1 of 4, the restored group had reused its term and leader id: it stayed `/readyz` 200 at version 304 of 413, because it took new entries for ones that it had, so its replies can count toward a majority without it storing the entry. Control (no restore): passes.
- Cause and fix: as in 1. The incarnation must also change when a leader finds `PublisherLog::Lost`.
- Script: replica_returns_after_restore.py

## Known bugs shown on real processes (each control passes)
- K3, 2 of 2: version 203 read "corrected" (acknowledged), and after the rollback version 203 reads "old". known_k3_block_level_rollback.py (root, loop device)
- K5, 2 of 2: an acknowledged entry and its history vanish once two of five replicas stop. known_k5_backup_while_cut_off.py (root, nft; `leader_lease_ms = 6000`)
- K27, 2 of 2: a plain copy of one mirror's node directory is enough. known_k27_lost_disk_without_publisher.py
- K32, 2 of 2: SIGABRT of a running mirror (redb btree_base.rs:283). known_k32_index_damage_aborts_node.py
- K31: not at 220 ms (13 kills of all nodes, each 12 s until the first acknowledgment). At 900 ms per fsync, five replicas elect no leader after a crash (90 s, 37 terms; 2 of 2), although the old leader worked: the election timeout never backs off. known_k31_slow_fsync_elections.py (cc)

## 10. A leader whose mark volume hangs during an acknowledgment stays ready and keeps the leadership
- Kind: hang. Promise R5 ("15 s if only some files hang"). New. Needs a quiet table: another editor's new version ends it.
- Steps: the mark on its own volume, as advised. Freeze the leader's between a version and its acknowledgment (widened by a short pause of three mirrors).
- Got: the edit's retries get 504 for 90 s, `tpir history` exits with 3, the leader stays `/readyz` 200. Control (frozen before the version): acknowledged after 4 s.
- Cause: `sign_acknowledgments` (replication/src/source.rs:117) and `store_acknowledgment` write the mark outside `DiskMonitor`, whose probe covers only the data directory.
- Fix: track every mark write, and probe the mark's directory too.
- Script: acknowledgment_write_hang_undetected.py (root, loop device)

## 11. A replica with a new disk never copies the table over a link of under 8 Mbit/s
- Kind: hang. Promises R6, O10. New.
- Steps: 28 MB table; replace a follower's disk; its download has 3 Mbit/s (80 s for the table).
- Got: not ready after 165 s, 5 failed attempts and 61 MB. Repeats: 2 of 2. Control (12 Mbit/s): ready in 20 s.
- Cause: the publisher's clients keep `Tolerance::TRUSTED` (1 MB/s; replication/src/client.rs:92). Only mirrors call `adapt_to_error`; `pull_from` (publisher/src/catch_up.rs:73) does not, and each attempt starts from the first byte.
- Fix: adapt the tolerance as mirrors do, or time out only on a lack of progress.
- Script: replica_copy_on_slow_link.py (root, tc, nft)

## 12. A node whose table is superseded twice under one generation number exits at every start
- Kind: crash. Promises R13, R15. New; unlikely.
- Steps: a mirror has `superseded-1/`; its `table-*` is restored from a backup whose `table-1` is superseded again (by an override here; by the code also if it is 2^20 requests old, which is 35 hours at the production rate).
- Got: `Directory not empty (os error 39)`, at 3 of 3 starts. Repeats: 2 of 2. Control (`superseded-*` deleted first): passes.
- Cause: `remove_replaced_tables` (store/src/data_directory.rs:119) renames onto an existing directory, and the next start repeats it.
- Fix: choose an unused `superseded-N`.
- Script: superseded_name_collision.py

## 13. Until its first edit, a table takes none if the replica that created it and one mirror are down
- Kind: refusal. Promise R4; the table in replication.md ("is not in the Raft log") arguably covers it. New; minor.
- Got: no edit in 30 s with 4 of 5 replicas and 6 mirrors; `tpir table recover` asks for the override. Repeats: 3 of 3. Control (one edit before): passes.
- Cause: the first leader commits no version, and only the creator has a mark for version 1 (replication/src/mirror_tally.rs:85).
- Fix: let the first leader commit an entry that names version 1.
- Script: unedited_table_needs_seven_mirrors.py

## 14. One large version over a slow link between the replicas stops all edits, with no fault
- Kind: hang. Promises R4, R18, B3. New. Plain use; the documents name no minimum bandwidth for replicas.
- Steps: 5 replicas whose Raft traffic shares 8 Mbit/s. Small edits work. Send one valid request of 3,000 puts of 4 KB (or run `tpir import` of 16 MB and cancel it). Then send a single edit.
- Expected: the entry of about 24 MB reaches all followers in 100 s, and edits go on. Got: no version and no acknowledgment after 345 s, with 337 MiB sent; all 5 replicas are `/readyz` 200 and the leader stays.
- Repeats: 3 of 3 with the one request (one for 365 s); 1 of 2 with `tpir import`, whose version sizes vary. At 16 Mbit/s the single edit waited 108 s. Control (64 Mbit/s): passes.
- Cause: `RPC_TIMEOUT` (30 s, raft/network.rs:33) cancels an append however much was sent, and it restarts from the first byte for all followers at once. Heartbeats use other connections, so nothing detects it, and the sequencer plans nothing until that entry commits.
- Fix: time out on a lack of progress or scale the timeout with the size; size versions by the measured replication rate.
- Script: large_entry_on_slow_link.py (root, tc, nft)
