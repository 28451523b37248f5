# Finds at 338c9c1: editors', owner's and operators' tools

By an independent model tester, on the unchanged programs. "Fix" is a suggestion. `local_cluster.py` and `deployment_fixture.py` are copies from
`reproductions/editing` and `reproductions/operations`. Each script showed its bug in every run (at least 2), and its control exits with 0.

## F141. `tpir revert revert:ID` also undoes an earlier revert of that id, and republishes the bad rows
- Kind: wrong. Promise: E20. Plain use. F9 needs two credentials; this needs one.
- Steps: import a bad dose as `release-17`; revert it; import the corrected file as `release-17`; revert that; `tpir revert revert:release-17`.
- Expected: the corrected release. Got: exit 0, "2 reverted", although the last revert had "1 reverted"; readers get "50000 mg".
- Cause: history/selection.rs `select_import`. Every revert of an id has the import id `revert:ID`, so all runs form one import. By the code, the same
  holds for `revert:@EDITOR:V`, whose id also omits `--before-version`.
- Fix: refuse to continue an import id that has been reverted, or give each revert after a further part of its target a new id, and print it.
- Script: undo_of_revert_republishes_earlier_run.py

## F142. A credential with prefixes cannot revert its own import if that deleted one record with a rank
- Kind: refusal (the bad rows stay). Promise: E20. Plain use. It was a lead.
- Steps: the owner ranks `es/crisis`; the translator's bad import changes ten rows and deletes it; `tpir revert weekly`.
- Expected: the rows return. Got: `--dry-run` says "11 reverted"; the revert exits 3 and reverts nothing. No option skips the key, and later pages are never reached.
- Cause: leader/scope_limits.rs `check_rank` compares with the current record, also for `is_revert`; api/revert.rs `apply_page` stops at the first such key.
- Fix: exempt a revert of the caller's own edits, or else revert the rest and list the key.
- Script: prefixed_revert_refused_by_rank.py

## F143. In a deployment that was created from an export, the next import undoes every correction and lists nothing
- Kind: loss. Promises: E14 ("with lost history, doubtful rows conflict"), B9. Needs the runbook's "Every publisher and mirror disk lost", or any move to a new deployment.
- Steps: pharmacy corrects a dose and withdraws a guide; export; create a deployment from the export; import the usual feed without options.
- Expected: exit 3 and `--accept-gaps-before`, as after the loss of only the publishers' disks (the control). Got: exit 0, no warning; readers get "5000 mg" and the withdrawn guide.
  The runbook says only "Later edits are lost".
- Cause: publisher/src/genesis.rs `create_table` starts with `request_count` 0, so history/reader.rs `list_gaps` finds no gap and every record counts as never corrected.
- Fix: `table create --import FILE --from-export` (and `cluster up`), named in the runbook, which records one request without history in version 1, as a migration does.
- Script: rebuilt_deployment_loses_corrections.py

## F144. With one operator down, records that a revert or a resumed import has written never appear in searches
- Kind: stale. Promises: C9, S2, S9, E11 ("running it again resumes it"), E20. Needs one scan server down. The user asks for no deferred indexing, and cannot turn it off.
- Steps: (a) an import deletes 2,500 titled records; stop scan-7; `tpir revert`. (b) stop scan-7; import 2,500 titles; Ctrl-C while it waits for its relayout; run it again.
  (The script also stops mirror-7 before the repetition, to skip a wait of 120 s.)
- Expected: searches find the records, as they do after an uninterrupted import, which has a fallback. Got: exit 0 with a warning; `tpir get anaphylaxis` works and
  `tpir search anaphylaxis` finds nothing 65 s later, and until all seven operators are back or the owner forces a relayout. A second revert exits 0 without a warning. In (b) the warning blames "other imports".
- Cause: cli/src/commands/revert.rs `run` always sets `defer_index`, has no fallback, and looks only for a rise of the unindexed count; import/indexing.rs
  `index_deferred_titles` falls back only if this run deferred. `Replica::can_relayout` looks at mirrors, not scan servers.
- Fix: let the leader index deferred records by itself when no relayout is possible; or give both commands the fallback (conditional on content hashes, see F3).
- Script: deferred_titles_stay_unindexed.py (about 4 minutes; `--resume` for (b))

## F145. `put --as-before V` also undoes another credential's acknowledged edit in version V
- Kind: loss, wrong. Promises: E7, B9; runbook "One bad edit". Needs two puts of one key in one version: within 50 to 200 ms, or during any stall of the mirrors.
- Steps: pause three mirrors for 3 s; pharmacy corrects "5000 mg" to "500 mg"; intern puts "draft"; both are acknowledged as version 12. `tpir history` shows the
  intern's edit with `previous value: "500 mg"`. Run `tpir put dose --as-before 12`.
- Expected: "500 mg", or a refusal. Got: exit 0, and readers get "5000 mg".
- Cause: cli/src/commands/history.rs `read_previous_record` takes the first edit of the version (`rfind`). Only the help of `--value-before` says so.
- Fix: refuse if the version has several edits of the key, unless an option selects one; or let the sequencer end a version before a second edit of a key.
- Script: as_before_undoes_other_editors_edit.py

## F146. An export that was taken after a recovery cannot be restored, because the gap grows past its version
- Kind: refusal. Promises: O11, E6, E18. After a recovery of the publishers; by the code also after a migration, or when all history has expired.
- Steps: lose the publishers' disks; recover; export version 102 (the gap is "before version 103"); restart the leader; a bad import; a correction; restore with `--keep-edits-after 102`.
- Expected: the restore. Got: exit 2, "the history lacks edits between versions 0 and 203", for good. The only other restore overwrites the correction.
  `if_unedited_since`, `revert --editor` and a named `--accept-gaps-before` use the same bound.
- Cause: history/reader.rs `list_gaps` ends a gap at the version of the next stored batch, and an epoch or a relayout stores none.
- Fix: end it at the version of its last request, which the table's request log has; or store an empty batch when a leader finds a gap at the head.
- Script: gap_extends_over_later_export.py

## F147. A leader whose certificate expires keeps the leadership, and all edits stop beside four healthy replicas
- Kind: hang. Promises: R4, R5, O19. Needs one replica that missed its renewal (`TpirCertificateExpiring` warns before).
- Steps: give the leader a certificate that expires in 10 s; wait; `tpir put`. Control: the same on a follower.
- Expected: another replica leads. Got: exit 3 for as long as it was watched (2 minutes). The leader's `/readyz` and `tpir_publisher_is_leader` stay 1; `tpir status` exits 4.
- Cause: its Raft and mirror connections predate the expiry, and only new ones (every editor's) fail. `Member::is_electable`, `Replica::check_readiness` and
  leader/connectivity.rs `transfer_leadership_if_impaired` do not look at `Certificates::expiry_timestamp`.
- Fix: a node whose own certificate has expired is not ready, is not electable, and transfers leadership.
- Script: expired_leader_keeps_leadership.py (needs faketime)

## F148. The documented remedy for a nearly full disk makes the replica exit at every start, and takes its last free byte
- Kind: crash. Promises: R16, E19; configuration.md "Disk space" and the text of `table_full`. Needs many distinct keys in the history.
- Steps: 320 MiB disks; imports of 50,000 small records with new keys, until "lower history.max_bytes and restart each publisher"; do that.
- Expected: the file shrinks, as in the control (the same keys in each import). Got: "cannot open history.redb: No space left on device" at 3 of 3 starts. The file has grown from
  170 to 249 MiB and 0 bytes are free. With the old setting it starts again, on a full disk.
- Cause: history/store.rs `shrink_file` expires all surplus batches in one transaction, which cannot reuse the pages that it frees, and history/archive.rs `archive_batch`
  writes about 120 bytes for each retained edit of each key. The archive never expires and is no part of `stored_bytes`, so `history.max_bytes` does not bound the file.
  By arithmetic, not run: 2 million keys with several edits each exceed the default reserve of 1 GiB.
- Fix: expire in small transactions (`MAX_EXPIRED_BYTES`), and check the free space first; count and document the archive's size.
- Script: history_shrink_fills_disk.py (about 4 minutes; mounts tmpfs)

## F149. While three mirrors are down, no export works after a change of leader
- Kind: refusal. Promise: E4 ("export works while the mirrors are unreachable"). No other command reads records from a data directory, so the owner cannot back up during that outage.
- Steps: stop three mirrors; restart the leader; `tpir export`. Got: exit 3, "no leader", with five ready replicas. Control (no restart): exit 0.
- Cause: api/authentication.rs `Caller::identify` needs a session, and leader/sequencer.rs `run_session` begins one only after `compare_with_mirrors`.
- Fix: let a Raft leader export its committed version without a session, if the reply says that it is unconfirmed; or add `tpir export --data-directory`.
- Script: export_needs_mirrors_after_failover.py

## F150. No alert fires while two of five replicas are cut off from the others
- Kind: broken promise (minor). Promise: O19. Shown with a real Prometheus and the shipped rules, on the publishers' targets.
- Steps: drop packets to two followers' listeners. Got: `tpir status` exits 5, and no alert is even pending 60 s later. Control (the two are stopped): `TpirPublisherHasNoMargin`.
- Cause: the rule counts `tpir_ready`, which stays 1 on a follower without a leader; `connected_replica_count` is no metric.
- Fix: export the leader's connected replicas, and use the minimum of both, as `assess_edits` does.
- Script: margin_alert_ignores_partition.py (needs `prometheus` or `$PROMETHEUS`, and nft)

## F152. After the owner has reverted an import, its records still count toward the importer's quota
- Kind: refusal (minor). Promises: E27 ("net of deletions"), E20. Plain use. It was a lead.
- Steps: a translator imports 6,000 rows with wrong keys; admin reverts that; the translator imports the corrected file.
- Got: "added 6000 of 10000 records" with no record in its prefix. The corrected import exits 3 after 3,500 rows, with the advice to delete records. Control (the translator reverts): exit 0.
- Cause: leader/batch.rs `plan_edits` charges only the caller's quota, also for `is_revert`. Fix: charge a revert's usage to the editor whose edits it undoes.
- Script: owners_revert_keeps_quota_usage.py

## What held
- Five publishers under puts, conditional puts, repeated idempotency keys, lookups, slow exports, imports, reverts and relayouts, with a checker of my own that compared
  exports, lookups and each key's history with the acknowledged edits. Faults: kills, pauses, all publishers at once, replaced disks, restores from copies of running nodes (also
  over the existing files), signing-key and root rotation, renewal and revocation. One run of 4 minutes: 1,388 edits, 144 imports, 99 reverts, 47 relayouts, no violation.
- The same load during an upgrade from 0.2.0 with kills, pauses and lost disks: 778 edits, no violation. The run ended before every node was upgraded.
- Export and import in CSV, TSV and JSON Lines of 60 random tables with awkward keys, titles, keywords and values: exact, with no format option.
- A model of corrections and reverts over 400 keys and 110 random steps, with failovers and lost disks, once with a history of 300 KB: no difference. It avoids the triggers of F1 to F4.
- Migration from 0.1.0, the return to it after four mirrors had restarted, and a second migration, with and without an edit between.
- A relayout at 8.3 value edits a second with one scan server paused: 250,000 x 1 KB for 90 s, and 1M x 300 B for 110 and 215 s. The 80 MiB limit was not reached. Edits paused
  for 4.5 to 5.9 s, on three cores. (F151 is unused.)

## Leads that I had no time for
- The relayout's index limit at 2M x 4 KB, where an operator may take about half an hour to load, or with edits of titles.
- Recovery, rotation and migration at size; the start time with a large `history.redb`; the archive's size with 2 million keys (F148).
- From the code: an import's default relayout request replaces the owner's `--row-bytes` job, or clears its `--allow-missing-operators` (session/relayout_slot.rs).
- From the code: one credential's 64 open streams refuse every import, revert and `editor list`, and `editor revoke` does not close them.
- From the code: `TpirTableDamaged` misses damage that a start finds after over an hour of downtime, or at two starts in a row. No alert covers a full publisher disk.
- From the code: `editor add` does not fsync the token's file. An export names no table or version, so `--keep-edits-after` cannot check its argument.
- Real systemd units; the other alerts; partitions under the load above.
