# Finds at 685eecdc: the runbook, restores and upgrades

By an independent model tester, on the unchanged programs with default options. Scripts are under `reproductions/`. "Fix" is a suggestion.

## F645. Acknowledged edits are lost if the replicas that leave restart during "Change the publisher group"
- Kind: loss. Promises: B3, B9, O10. The replicas that leave must be able to form the old group, as from five replicas to one.
  By the code, five to three is safe.
- Steps: stop all five, and compare their manifests. The four that leave restart, as after a reboot, since no step disables their units.
  Editors reach them. Change `publishers` in every file, delete each `raft.redb`, and start replica 0. The mirrors keep running.
- Got: 2 to 14 acknowledged puts are verified absences at a higher version. Each mirror has a `superseded-N/`. In one more run, checked only
  by an export, 37 were missing.
- Repeats: 4 of 14 runs at 8.3 edits/s, and 11 of 16 at 30 edits/s, on a very busy machine. The first ten changed only replica 0's and the
  owner's files. Control (they stay stopped): 0 of 6. On 0.3.0, replica 0 accepted no edit in 2 runs, so the script has no verdict there.
- Cause: nothing fences the old group. `compare_with_mirrors` adopts version 196, the old leader acknowledges 197 to 201, and the mirrors
  then follow the epoch 296, which was signed on 196. The old leader next adopts that (`has_newer_replica`), and takes the table back.
- Fix: in the runbook, disable the units of the replicas that leave and delete their `signing.key`, and restart the mirrors with the new
  file before the new group starts. In the code, count no evidence from a replica of another group size.
- Script: `recovery/removed_replicas_restart_during_group_change.py` (30 s; a race, so `attempts = 5`).

## F641. After a mass deletion, the runbook's restore fails if many deleted records have a put since the export
- Kind: refusal. Promises: O11, B8. F92 is incomplete. No fault is needed.
- Steps: export; 720,000 puts of distinct keys, which is one day at the production rate; an import deletes them; restore.
  With an author and a reason near their limits, 100,000 puts suffice.
- Got: exit 3, "message exceeds the limit of 67108864 bytes", and the records stay deleted. `tpir revert` was not tried.
- Repeats: 2 of 2, one of each size. Control (100,000 puts, a tenth deleted): restored. Not run on 0.3.0.
- Cause: with `include_deleted_keys`, `find_later_edits` (publisher/src/api/history.rs) returns every deleted key's edit and note in one reply.
  `ApiClient` reads at most `MAX_REPLY_BYTES`.
- Fix: page the deleted keys, or return only their names and query them like the other keys.
- Script: `editing/restore_reply_exceeds_size_limit.py` (90 s; about 10 minutes with `--no-notes`).

## F642. After the upgrade, a restore or a revert publishes an edit that was reverted under 0.3.0
- Kind: wrong. Promises: O11, E20; the changelog's "A reverted edit stays reverted where a later edit covers it". F164 is incomplete.
- Steps: under 0.3.0, a leaked credential puts "5000 mg", an import overwrites it, and the owner revokes and reverts the credential.
  Upgrade everything. Restore an earlier export, or revert the import.
- Got: exit 0, and readers get "5000 mg". The restore lists `repeat`; the revert lists no key.
- Repeats: 2 of 2, one of each. Control (upgrade before the first revert): 0 of 2. The old history carries the fault of 0.3.0 forward.
- Cause: 0.3.0 wrote no marker, and `RevertTracker` sees only one key's edits, although the history lists `revert:@cms:2`.
- Fix: the changelog could say to repeat each earlier revert that listed a `keep`, which by the code writes the markers.
- Script: `recovery/old_revert_is_forgotten_after_upgrade.py` (40 s; also with `--revert`).

## F643. (minor) A restore publishes a reverted, expired dose if the bad import deleted the record
- Kind: wrong. Promises: O11, E14. Caused by the fix of F448. It was a lead.
- Steps: day 0, an import writes "5000 mg". Day 60: an export, a put that changes only the title, the revert, and an import of "500 mg".
  Day 100: an import deletes the record; the runbook's restore.
- Got: exit 0, and readers get "5000 mg". The key is listed as "possibly edited in a gap". Repeats: 2 of 2. Control (day 80): "500 mg". Not run on 0.3.0.
- Cause: `plan_repetition` takes the absent current record as the base, and `repeat_edit` then writes the put's whole record.
- Fix: without a known base or a current record, write only if a single edit changed the value. Otherwise only list the key.
- Script: `editing/restore_repeats_reverted_value.py` (faketime; 10 s).

## F644. (minor) A mirror that was absent from the migration does not migrate after the keys are rotated
- Kind: hang of one operator. Promises: O9, O12; "The absent mirror migrates when it starts", "operators change no file".
- Steps: migrate with the override, rotate both keys as the runbook describes for such a deployment, and start the absent mirror.
- Got: it does not listen in two starts of 30 s, and logs "the manifest's signing key is not in root document 0; the configuration may be outdated".
- Repeats: 2 of 2. Control (no rotation): it migrates. 0.3.0 has it too.
- Cause: `open_mirror_store` (migration/src/download.rs) loops in `wait_for_replacement`, and nothing fetches a root document meanwhile.
- Fix: poll for root documents in that loop, or say in the runbook that such a mirror needs the newest `deployment.toml`.
- Script: `recovery/absent_mirror_cannot_migrate_after_rotation.py` (80 s).

## F646. (minor) Repeating an interrupted `rotate-root-key` leaves `client.toml` with the former root key
- Kind: security. Promise: O13. F446 is incomplete. The window is one file write.
- Steps: the command is killed after it has written `deployment.toml`. Repeat it ("is not the current root key"), and publish.
- Got: `client.toml`, which the owner distributes, lacks the published rotation. No rival chain was tried against it.
- Repeats: 2 of 2. Control (killed before its first file): complete. 0.3.0 has it too.
- Cause: `RootSigner::open` checks the key before it completes the files.
- Fix: complete them first, which needs no key.
- Script: `recovery/interrupted_root_rotation_leaves_old_client_file.py` (strace; 2 s).

## Verdicts
| Bug | Verdict |
|---|---|
| F446 | Tried. Held for `revoke-certificate`, `retire-signing-keys`, `rotate-signing-key` and `update`, killed at each rename and fsync. Broke for `rotate-root-key`: F646. |
| F448 | Tried. Its script passes. Broke after a deletion: F643. |
| F542 | Tried and held: its script, and 52 dry runs with another export's version. 48 were refused, and four planned only rows of the stated version. |
| F54 | Tried and held: the largest accepted rules, full scopes and the largest titles together, with a relayout; also with the largest rules that 0.3.0 stored. |
| F92 | Broke: F641. Its own script did not finish its set-up on the busy machine. |

## Tried without a find
- `random_owner_procedures.py`, from the rolling upgrade of 0.3.0: 8,532 edits and 917 lookups, with kills and pauses. Its procedures: replaced
  and restored disks, the loss of every publisher disk with a copy of `history.redb`, the override, changes of the group, suspending and
  replacing an operator, both rotations, forgeries, renewal and revocation, and killed imports, reverts and restores.
- `random_procedures.py`, from the rolling upgrade of 0.2.0: 3,129 edits and 433 lookups.
- Under edits and crashes: two replicas moved, a scan replica added and one drained, an endpoint and a mirror's address changed.
- The migration from 0.1.0 under edits, with tools and nodes killed at random renames, fsyncs and deletions: a return after six mirrors
  and a second migration, lost publisher disks, and an absent operator. Both rotations followed each.
- Directories of 0.2.0 and 0.3.0 after SIGKILL: equal tables and histories. Six exports of each were restored and the restores reverted, as a model expected.
- "Every draft is lost", with a restart after only one `raft.redb` was deleted: the history was complete.
- A truncated copy of `history.redb`, and then the whole one after the recovery, also one of 0.2.0.
- Restores of empty and binary exports, and of ones with rare fields, in three formats. A restore and a revert of large records after a relayout.
- Only through their existing scripts, without load or crashes: a stolen root key, and a new deployment from an export.
- Limits: small tables, tmpfs, SIGKILL for a power loss, and no partitions. The load runs used an earlier tester's checker.

## Leads
- If the four removed replicas of F645 restart after the change, with their old files, a put to the new group got no reply in 8 s (3 of 3).
  No edit was lost in those runs, but the same race should apply. So should moving a single replica whose old host restarts.
- A killed `table create` leaves `staging-*`, and its repetition refuses the directory as not empty. Seen at each such point.
- The runbook's list of what a new deployment loses omits the search rules, and so the crisis pins. Only docs/client.md says so.
- From the code: after an override in the migration, "possible until all seven mirrors have restarted" no longer holds for the return.
- From the code: F643 needs no expiry if the reverted import added the record.
- Not tried: real systemd units, block-level rollbacks, and production size.
