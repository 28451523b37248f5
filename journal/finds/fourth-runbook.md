# Finds at 26cb810: the runbook and upgrades

By an independent model tester, on the unchanged programs with default options. Scripts are in `reproductions/recovery`. "Fix" is a suggestion.

## F241. After "If versions were forged", lookups and edits do not resume while one mirror is down
- Kind: refusal of every lookup and edit. Promises: O12, B5, R4; "Lookups stop from step 3 to step 4". New: 0.3.0 passes the same script.
- Steps: operator 7 feeds a forgery to the mirrors and goes offline. Follow steps 1 to 4. Six honest operators and five replicas run; no disk is lost.
- Got: `unavailable` for the 90 s watched, and no edit. `tpir table recover` says that it waits for operator 7 and offers `--accept-loss-after`, which the procedure does not mention.
  Repeats: 3 of 3. Control (operator 7 stays up): the genuine value after 3 s.
- Cause: `HighWaterMark::open` (store/src/high_water_mark.rs) drops both disowned slots, so no mirror is intact. Step 4 is a cold start, after which
  `MirrorTally::has_quorum` now needs three intact mirrors or all seven, and only a leader can make them intact. The operator that spread the forgery thus has a veto.
- Fix: let a head that is the root document's retirement manifest, or descends from it in the Raft log, need only five mirrors at the first epoch; or keep a disowned mark complete at the retirement version.
- Script: `forgery_recovery_needs_seven_mirrors.py` (130 s).

## F242. A failover to a replica of 0.3.0 ends a revert half-way
- Kind: refusal; the bad rows stay until the command is run again. Promises: R5, E10; "A leader transfers leadership, and editors retry".
- Steps: upgrade one replica, which then leads. `tpir revert` an import of 40,000 rows. Stop the leader meanwhile.
- Got: exit 2, "cursor is not the next_cursor of a reply"; 33,380 bad records remain. Repeats: 2 of 2. Control (all upgraded, same failover): exit 0, none remains.
- Cause: `plan_revert_page` and `find_added_page` (publisher/src/history/revert.rs) append `/RUN` to every cursor, which 0.3.0 cannot parse.
- Fix: omit the suffix for run 1, and take a cursor without one for run 1.
- Script: `revert_cursor_rejected_by_old_leader.py` (30 s).

## F243. With upgraded publishers, the restore of 0.3.0's `tpir` fails, and claims that the history expired
- Kind: refusal. Promises: O11; the changelog's order ("editors' `tpir` last"). No fault is needed.
- Steps: import; export; revert that import; upgrade the publishers; a bad import; the runbook's restore with the old `tpir`.
- Got: exit 2, `the history of "leaflet" expired during the comparison`. That suggests `--overwrite-corrections`, which discards the corrections.
  Repeats: 2 of 2. Control (publishers not upgraded): exit 0. The new `tpir` works too.
- Cause: `/v1/later-edits` now lists the revert of an older edit (`EditOrigin::is_outside_imports`). The old `plan_repetition` requires an edit without an import id for each listed key.
- Fix: list reverts only if the request asks for them; or say in the changelog that a restore needs the new `tpir`.
- Script: `old_editor_cannot_restore.py` (15 s).

## F244. A rolling upgrade from 0.2.0 stops at the first replica if the history has a gap
- Kind: hang of the procedure. Promises: O7, O8; "restart one node at a time and wait until it is ready". New: an upgrade to 0.3.0 passes.
- Steps: a deployment of 0.2.0 whose publishers were once recovered from the mirrors. By the code, a migration from 0.1.0 leaves the same gap. Restart one replica with the new binary.
- Got: `/readyz` fails for the 60 s watched, although the replica has the newest version and all others reply. Repeats: 2 of 2. Control (no gap): ready.
- Cause: 0.2.0 has no `/v1/raft/history-archive`. `copy_archive` (publisher/src/history/backfill.rs) takes the 404 for `Unanswered`, so the gap never enters `lost_requests`.
- Fix: a 404 there means `Absent`, as `Peer::query` already allows for the status route.
- Script: `upgrade_with_gap_is_never_ready.py` (75 s).

## F245. Removing replicas by the runbook loses the history of the edits that arrive while they are being stopped
- Kind: loss of history. Promises: O10, E18. No fault is needed. 0.3.0 has it too.
- Steps: go from three replicas to one. Make an edit, wait until replica 0 has it and is ready, and stop replicas 0, 1 and 2 in turn. An editor corrects a dose after the first stop.
- Got: the table has the correction, but the history has a gap in its place, and the replica is ready. Repeats: 2 of 2. Control (replica 0 is stopped last): no gap.
- Cause: the runbook's check precedes the stop, and it neither stops the editors nor names an order. The replicas that leave are a majority. From five to three, one that stays
  has every entry, but perhaps only in the `raft.redb` that is deleted; that race was not seen.
- Fix: "Stop the editors first, or stop the replicas that leave first and wait until one that stays has the newest version."
- Script: `group_shrink_under_edits_loses_history.py` (20 s).

## F246. After "If versions were forged", every operator with an unlisted scan server stays down
- Kind: refusal of every lookup, with every node running. Promises: O12, B5; "Lookups stop from step 3 to step 4". No fault but the forgery. 0.3.0 has it too.
- Steps: operators 1 to 4 add a scan replica by the runbook. The mirrors take a forged version 506; the genuine one is 102. Follow steps 1 to 4; exited nodes restart after 3 s, as with systemd.
- Got: edits resume at 203, but mirrors 1 to 4 report no head and lookups are `unavailable` for the 90 s watched. By the code, that lasts until each mirror is restarted once more, or the table
  passes a number that the thief chose. Shards, and replicas behind one DNS name, are unlisted in the same way, so this is the usual production layout.
  Repeats: 2 of 2, at 4 of 4 operators. Control (the added replicas are stopped from step 1 to step 4): the genuine value.
- Cause: `publish_root` (deploy/src/root_publication.rs) reaches one server for each listed endpoint. The mirror exits before its other scan servers have polled the document. After its restart, their feed poll
  (every 0.1 s) precedes their root poll (2 s; other nodes 20 s) and names the forged version. `Replica::record_scan_server_version` takes the bare number, and `HeadClaims::held_version` never falls. F108's fix checks only the table id.
- Fix: send the signed manifest or the root serial in the poll, and count only a version that verifies; reset `CatchUp` when a retirement is adopted.
- Script: `forged_scan_replica_silences_mirror.py` (120 s). It imports F241's script.

## F247. Step 1 of "If versions were forged" makes the forgery permanent if a replica is still catching up
- Kind: loss, wrong, security. Promises: O12, B2, B9; "Stop the publishers, in any order". The effect of F95 and K7 by another path, with no failover. It was a lead.
- Steps: one of three replicas is down during an import of 120 MB. The mirrors take a forged fork from before that import. The replica returns with its own disk and starts to copy the table from
  another one (20 s at 50 Mbit/s; a production table takes minutes). Step 1: stop the other two, and this one 5 s later. Take the highest manifest, and go on.
- Got: the highest is the forged 1011, not the genuine 157. Lookups return the forged "500 mg" under the new key, and the acknowledged import is gone. Step 5 does not apply, since no disk was lost or restored.
  Repeats: 2 of 2. Control (the replica is ready before step 1): the genuine table. Without the rate limit, the copy ended while its source shut down (1 run). Not run on 0.3.0, which has F95.
- Cause: once no replica replies, `Sources::catch_up_until` (publisher/src/catch_up.rs) accepts any mirror's head whose number is at least the committed one. `read_retirement_position`
  (deploy/src/retirement.rs) prints it without looking at `raft.redb`. By the code, a short partition from the other replicas during any catch-up has the same effect.
- Fix: a replica whose files show no loss takes from a mirror only a version that its Raft log has; `find-manifest` refuses a head above the log's newest version.
- Script: `lagging_replica_copies_forgery.py` (root, tc; 200 s). It imports F241's script.

## F248. A mirror that has counted a forged acknowledgment reports no head, even after the key is retired
- Kind: refusal of every lookup, with every node running. Promises: O12, B5; "Acknowledgments of a retired key are ignored". 0.3.0 has it too.
- Steps: operator 7 offers a forged fork (version 506) for 10 s. No mirror takes the table, but all store its acknowledgment. Three other mirrors restart. Follow "If versions were forged".
- Got: edits resume at 204, but those mirrors stay unready, and lookups are `unavailable` 90 s later. Repeats: 2 of 2. Control (they restart after the procedure): the genuine value.
- Cause: `CatchUp::new` and `record_claim` (mirror/src/replica.rs) copy the number into `HeadClaims::acknowledged_version`, which never falls. A mirror with a genuine table does not exit in step 3.
  It is another field than F246's, so verifying the scan servers' versions does not cover it.
- Fix: reset `CatchUp` when a retirement is adopted.
- Script: `forged_acknowledgment_silences_mirror.py` (140 s). It imports the scripts of F241 and F246.

## F249. The runbook's restore republishes a reverted import if two reverts of a key follow the export
- Kind: loss, wrong. Promises: O11, E20, B9; "reverts of older edits" are preserved. Plain use.
- Steps: import "5 mg", then "500 mg", then "5000 mg"; export; revert the newer bad import, then the older, as editing.md says. The dose is "5 mg". Restore with `--keep-edits-after`.
- Got: exit 0, `repeat "dose" ... import revert:worse`, and readers get "500 mg". With `--undo` (revert; export; undo the revert; revert again), the restore publishes "500 mg" although the export and the table both have "5 mg".
  Repeats: 2 of 2 and 3 of 3. Controls (only one revert follows the export): "5 mg". 0.3.0 passes `--undo`, and otherwise restores the export's "5000 mg", since it preserved no reverts.
- Cause: `RevertTracker::finish` and `close_reverts` (protocol/src/standing.rs) report open reverts oldest first. `replay_single_edits` (editor/src/import/restore.rs) assumes newest first, and so applies the older revert last.
  `find_later_edits` (publisher/src/history/provenance.rs) names the older one for the same reason.
- Fix: sort the standing edits by position before replaying them, and select the newest by position.
- Script: `restore_replays_reverts_in_reverse_order.py` (5 s; also with `--undo`).

## F250. (minor) In a deployment that is recreated from an export, the surviving scan servers exit at every start
- Kind: refusal. Promises: O11, O4. New: 0.3.0 passes. The error names the remedy; the runbook does not.
- Steps: publish any root document, such as a key rotation. Lose every publisher and mirror disk, create a new deployment, and give the scan servers its `deployment.toml`.
- Got: all seven exit with "cannot load deployment.root". Repeats: 2 of 2. Control (no document was published): lookups work.
- Cause: `RootState::attach_cache_file` (server-runtime/src/root_state.rs) fails on another table's document with a higher serial.
- Fix: ignore a cache file of another table, or name the state files in the runbook.
- Script: `scan_state_of_previous_deployment.py` (25 s).

## What held
- `random_procedures.py` runs procedures in random order under three writers and a reader, with kills and pauses between and during the steps. It compares every lookup and each key's history
  with the acknowledged edits, and requires that edits resume. Five runs: 15,378 edits, 2,206 lookups, no violation, refusal or unexpected exit. Two began with a rolling upgrade from 0.3.0 and one from 0.2.0.
  Procedures: disks replaced in turn; 1 to 5 replicas and 0 to 2 mirrors restored; every publisher disk lost, with a copy of `history.redb`; groups of 3 to 5; key rotation; the forgery procedure without a forgery; relayouts.
  Its limits: a table of 200 records, tmpfs, SIGKILL for a power loss, no partitions. After a majority is restored or lost, it no longer requires the earlier history, except as far as the copied file has it.
- An upgrade from 0.3.0 with two shards of mixed releases, one replica and two operators down, under imports and exports by the old `tpir`.
- Directories of 0.2.0 and 0.3.0 after SIGKILL, also with history that had expired by age: equal exports and histories of 12 keys, and corrections are kept or conflict, also after every disk was replaced.
  With expired history, the text of `history --imports` differed; the gap's bound had narrowed (F146), and the text was not compared further.
- Migration from 0.1.0 with kills in steps 2 to 4: plain; a source that is behind; an absent operator; both; a return to 0.1.0 and a second migration.
- Replacing an operator, moving a mirror, rotating the root, and renewing and revoking certificates, under edits.
- 168 random histories written by 0.3.0, each ended by an import, restore or revert with old and new tools and publishers. The differences that were read are F243, F249 and documented changes.

## Leads
- A moved replica that restarts first is not ready until all others have restarted (seen once; edits continued). "Restart the nodes one by one" should say not to wait for it.
- From the code: an archive of 0.3.0, or a copied one, that already exceeds a quarter of `history.max_bytes` has no midpoint, so `limit_archive` discards all of it and not the older half.
- From the code: 0.3.0 can have stored both `revert:ID` and `revert:ID@EDITOR` for one editor. `resolve_import_id` gives them one full name, so neither can be undone.
- From the code: a forgery is also adopted if `raft.redb` is deleted for a change of the group, which step 5 does not list.
- From the code: if `revoke-certificate` crashes between its files, a repetition says "revoked already" and leaves `client.toml` and `editor.toml` old.
- Not tried: a stolen root key, an override under load, block-level rollbacks, partitions during procedures, real systemd units, and any procedure at production size.
