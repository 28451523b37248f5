# Finds at 0bfc92d: the owner's and editors' tools

By an independent model tester, on the unchanged programs with default options. Scripts are under `reproductions/`. "Fix" is a suggestion.

## F441. After the recovery from a stolen root key, no mirror starts
- Kind: refusal of every lookup and edit. Promises: O13, B5.
- Steps: a thief publishes a root document with a signing key of its own, and the mirrors take a version of that key. Follow the last paragraph of "Rotate the root key".
- Got: all seven mirrors log "waiting for a newer root document; or restart with the owner's newest deployment file", which they have. Lookups are refused for the 60 s watched.
  Erasing each mirror's table and its high-water mark ends it; no message or document says so. Control (no forged version): the genuine value.
- Repeats: 2 of 2, once with `--replace-disks`. 0.3.0 has it too.
- Cause: `Store::open` and `HighWaterMark::open` fail with `UnknownSigningKey`, on which `retry_until_key_is_known` (replication/src/store_opening.rs) waits without limit.
- Fix: name both deletions in the runbook and in the warning.
- Script: `recovery/stolen_root_recovery_leaves_mirrors_waiting.py` (80 s; also with `--replace-disks`). It imports F241's script.

## F442. (minor) In a deployment that is recreated from an export, every publisher and mirror exits, and every former reader is refused
- Kind: refusal. Promises: O11, O4. F250 is incomplete.
- Steps: lose every data disk, but not the high-water marks, which the documents put on another volume. Create a new deployment.
- Got: all ten exit with "the data belongs to table …; high_water_mark_file selects another file". With `--floor`, a reader that installs the new `client.toml` gets
  "cannot read the version floor". Both errors are deliberate, but the runbook names neither file. Control (the files are deleted): lookups work.
- Repeats: 2 of 2 for each variant. Not run on 0.3.0.
- Cause: `HighWaterMark::open`; every `client.toml` names `client.floor`. By the code, a `.root` file with a higher serial stops the node too.
- Fix: list the marks, their `.root` files and the readers' floors in the runbook.
- Script: `recovery/state_of_previous_deployment_stops_nodes.py` (35 s; also with `--floor`).

## F443. "adrenaline 1:10000" lists "Adrenaline 1:1000", and not "Adrenaline 1:10,000"
- Kind: wrong. Promises: S4, S6; "`2,500` and `2 500` are `2500`". Plain use. **New: 0.3.0 passes.** F266 and F341 are incomplete.
- Got: the tenfold strength is the only hit, flagged approximate. The same with "1:20 000" in the title. With the comma in the term, the tenfold strength is first. Control (no separator): right.
- Repeats: 2 of 2.
- Cause: `is_digit_group` (search/src/number.rs) parses the whole token so far, "1:10", as digits. The comma thus becomes a decimal point, and a space starts a new number.
- Fix: test only the digits after the last `:` or `/`.
- Script: `page/grouped_ratio_selects_tenfold_strength.mjs` (5 s).

## F444. (minor) After a Chinese word, an ASCII or full-width quotation mark drops a sign or a dot
- Kind: wrong. Promises: S4, S6. F344 is incomplete. 0.3.0 has it for the dot.
- Got: `储存"-20"` lists "储存 20" first, and `劳拉西泮".5 mg"` lists 5 mg first, both as exact matches. Control (“ ”): right.
- Repeats: 2 of 2.
- Cause: `can_start_number` (search/src/token.rs) allows only `“` and `‘` after an unspaced script.
- Fix: count the earlier marks of the same kind; after an even number, the mark opens.
- Script: `page/ascii_quote_after_unspaced_word_drops_sign.mjs` (5 s).

## F445. If the publishers restart between steps 1 and 3 of "If versions were forged", every copy of the table is disowned
- Kind: refusal of every lookup and edit. Promises: O12, B5. It takes a reboot of the publisher hosts, whose units are enabled, while the owner signs offline. No forgery or edit is needed.
- Steps: steps 1 and 2; the publishers start, sign an epoch and are stopped again; steps 3 and 4.
- Got: every node sets its table aside, and lookups are refused for the 60 s watched. `table recover` says "no leader is waiting for mirrors".
  The procedure cannot be repeated: step 1 now fails with "has no valid table". Control (they stay stopped): the genuine value.
- Repeats: 2 of 2. 0.3.0 has it too.
- Cause: `publish --force` checks nothing. `read_retirement_position` (deploy/src/retirement.rs) applies the retirement, although the help says "whichever key signed it".
- Fix: let `find-manifest --data-directory` print a disowned head, with a warning. In the runbook, disable the units in step 1, and repeat from step 1 if a publisher has run since.
- Script: `recovery/publisher_restart_before_retirement.py` (80 s). It imports F241's script.

## F446. (minor) An interrupted `revoke-certificate` cannot be repeated, and `editor.toml` trusts the revoked key
- Kind: security. Promise: O14. It was a lead. The window is two file writes.
- Steps: the command is killed after it has written `deployment.toml`. Repeat it ("is revoked already"), and publish.
- Got: `tpir put` with `owner/editor.toml`, from which the runbook copies `revoked_node_keys`, accepts the revoked certificate. Control (killed before its first file): it refuses it.
- Repeats: 2 of 2. 0.3.0 has it too.
- Cause: `RootSigner::revoke_certificate` (deploy/src/root.rs) fails before it writes any file.
- Fix: write `client.toml` and `editor.toml` again in that case.
- Script: `recovery/interrupted_revocation_leaves_old_files.py` (strace; 45 s).

## F447. In a deployment that was created from an export, the restore of that export undoes corrections and lists none
- Kind: loss, wrong. Promises: O11, B9; "Fields edited outside an import since that version are preserved". No fault after the recreation.
- Steps: export at version 11; create a new deployment with `--from-export`; correct a dose (version 3) and delete a record (4); a bad import (105); the runbook's restore, with the version that the export printed.
- Got: exit 0 and no `keep` line. Readers get "5000 mg" and the deleted record again. Control (`--keep-edits-after 1`, which no document mentions): both are kept.
- Repeats: 2 of 2. Not run on 0.3.0, which has no `--from-export`.
- Cause: version numbers start again, and `preserve_later_edits` (editor/src/import/restore.rs) trusts the number. By the code, any version above the file's has the same effect.
- Fix: refuse a restore that would change a key with no edit after that version, since the file is then no export of it. At least say in the runbook that the export is version 1 of the new table.
- Script: `editing/restore_of_previous_deployments_export.py` (20 s).

## F448. A restore leaves the bad import's dose in place of a correction that was made after the export
- Kind: loss. Promise: O11. Caused by the fix of F346.
- Steps: day 0, an import writes "5000 mg". Day 60: an export, a put of "650 mg", and the revert of that import. Day 100: a bad import overwrites the put with "6500 mg"; the runbook's restore.
- Got: exit 0, and readers get "6500 mg". The key is listed, as "possibly edited in a gap of the history", although the put is in the history. Control (day 80): "650 mg".
- Repeats: 2 of 2. **New: 0.3.0 passes.**
- Cause: `find_later_edits` (publisher/src/history/provenance.rs) returns no origin for `has_expired` even if `search.edit` is set, so `plan_repetition` repeats nothing.
- Fix: repeat the standing single edits on the current record if the base has expired, and still list the key.
- Script: `editing/restore_keeps_import_over_correction.py` (faketime; 20 s).

## F449. (minor) A restore publishes an edit that is reverted while it runs
- Kind: wrong. Promises: E14, E20; "An edit that arrives while the command runs is kept and listed". It was a lead.
- Steps: import "5000 mg"; export; import "650 mg"; start the restore, and revert the first import after its comparison.
- Got: exit 0, the key is not listed, and readers get "5000 mg". Control (the revert precedes the restore): "500 mg".
- Repeats: 2 of 2. Not run on 0.3.0.
- Cause: the revert's marker has the status `Revert`, and `remove_corrected_edits` (editor/src/import/sender.rs) looks only for `Standing`.
- Fix: keep the record for an edit of either status.
- Script: `editing/revert_marker_during_restore.py` (10 s).

## F450. Two reverts that run at the same time exit with 0 and leave a reverted import published
- Kind: wrong. Promises: E20; "Revert each of several", "the order of reverts does not matter", "bring back no reverted edit". Plain use.
- Steps: two bad imports of the same 300 rows. Start both reverts together.
- Got: all 300 records have one of the bad doses. They are listed as "edited later and kept", but a correct run prints the same: both summaries can equal the control's.
  With 20,000 rows and 0.7 s between the starts, 1,398 and 5,391 records stayed bad. Repeats: 10 of 12 rounds. Control (one after the other, in either order): 0 of 6.
  0.3.0 fails both the script and its control.
- Cause: `apply_page` (publisher/src/api/revert.rs) only lists a key whose `if_unedited_since` has failed. The other revert's write, or even its marker, thus cancels this revert for that key.
- Fix: plan the skipped keys again until none is skipped.
- Script: `editing/concurrent_reverts_publish_reverted_import.py` (15 s).

## F451. An import that is reverted while the next one runs returns with that one's revert, unlisted
- Kind: wrong. Promises: E14, E20. Plain use. F164 is incomplete.
- Steps: revert a bad import of 20,000 rows while the feed's next import runs. Later, revert that one too.
- Got: the last revert lists no key, and publishes the first import's "500 mg" in 121 to 183 records. Repeats: 3 of 3. Control (no overlap): none.
- Cause: that of F450. A skipped key gets no marker, so its edit still stands. By the code, a concurrent `put` has the same effect, and a restore brings the edit back too.
- Fix: that of F450, whichever edit caused the skip.
- Script: `editing/revert_beside_import_leaves_no_marker.py` (20 s).

## Tried without a find
- `recovery/random_owner_procedures.py` adds procedures to `random_procedures.py`, and uses its checker. Five complete runs, three of which began with the rolling upgrade from 0.3.0:
  18,914 edits and 2,483 lookups, with kills and pauses during and between the steps, and no violation. The procedures:
  - Disks of replicas and mirrors replaced or restored, also from backups of 0.3.0 that predate key retirements.
  - Every publisher disk lost, with a copy of `history.redb`, also one of 0.3.0; the override with two missing mirrors.
  - Groups of one to five replicas, and a replica copied to another directory.
  - An operator suspended or replaced; both keys rotated; certificates renewed and revoked.
  - The procedure for forgeries. In two of its runs, most mirrors held a forgery.
  - Imports, reverts and restores of 3,000 rows, each killed once and repeated beside crashes.
- Its limits: a few thousand records, tmpfs, SIGKILL for a power loss, no partitions, and a very busy machine. The reader pauses during a forgery.
- Two more runs ended early because of the scripts. `random_procedures.py` lost one edit's history from five replicas to three; its `run_resize` lacks the step that F245 added.
  The other did not restart publishers that had exited (see the leads).
- Nodes upgraded and downgraded in turn, before the index's relayout. Both releases' `status`, `editor`, `export`, `history` and `suspend` against mixed groups.
- Under edits, with three replicas: two moved to new addresses; a scan replica added and one drained; an endpoint and a mirror's address changed; every certificate expired and then renewed.
- The migration from 0.1.0, only through F25's script and its control.
- 48 restores right after a stopped import. Exports with unusual keys, titles and keywords compare as unchanged in all three formats.
- 68 searches of doses, ratios and heights, compared with 0.3.0.
- Only read: the fixes of F109, F150, F191, F192, F194, F202, F203, F244, F247 and K10. For F109, F194, F202 and F203, that was the journal and a part of the code.

## Leads
- Seen once: after a routine rotation, a publisher that has lost its `.root` file exits with "does not match a valid key" if no node replies at its start. The units restart it.
- Seen once each, with the wrong title first: "2 500,5 mg" lists "500.5 mg" before "2500.5 mg oral solution", and "1:100" lists "1:100 000" before "1:100 oral solution", neither flagged;
  "*.5 mg*" and "2x.5 mg" match 5 mg exactly; "2.5 mg" lists "25 mg" before "2.500 mg oral solution", flagged. 0.3.0 has all of these.
- From the code: if every disk is restored from before a key retirement, mirrors that lag the leader cannot verify its head, and the override may not help.
- From the code: a killed `table create` leaves a directory that its repetition refuses as not empty.
- From the code: a replica that has just copied the table can have the highest version without its history, which F245's step does not allow for.
- Not tried: real systemd units and their service user, partitions during procedures, block-level rollbacks, and production size.
