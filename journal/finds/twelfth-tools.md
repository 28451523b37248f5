# Finds at afa598e: reverts, restores and the upgrade from 0.3.0

By an independent model tester, on the unchanged programs with default settings. Scripts are under `reproductions/editing/`. "Fix" is a suggestion.

## F862. The changelog's "Repeat each revert that 0.3.0 ran" removes a corrected import that has the same id
- Kind: loss. Promises: B9; E20, "harmless to repeat". No fault is needed. Likely for an editor who chooses import ids.
- Steps: under 0.3.0, import release-17, revert it, and import the corrected file as release-17. Upgrade, and repeat the revert.
- Got: exit 0 and "2 reverted". The corrected dose and a new record are gone, and no key is listed. The history still has them.
- Variant: revert, undo and revert again under 0.3.0. Repeating those in the order of `tpir history --imports` publishes "5000 mg".
- Repeats: 3 of 3 for each. Controls (another id; no undo): 0 of 2. The step is new in this release.
- Cause: a revert selects every edit with the id, also those after the old revert, and only an editor's revert takes `--before-version`.
  By the code, the restore's advice "Complete it with `tpir revert ID`" does the same.
- Fix: accept `--before-version` with an import's id, and name it in the step and in that advice.
- Script: `upgrade_step_reverts_corrected_import.py` (15 s; also `--undo`).

## F861. Reverting a credential publishes a bad import that another credential's later revert selects
- Kind: wrong. Promises: E20; "A reverted edit stays reverted". No fault is needed, but two credentials must revert one import.
- Steps: `cms` imports "5000 mg" under `en/` and `es/`. The credential `es` reverts that within its prefix, and admin then reverts all of it.
  `es` is revoked and its edits are reverted, or its revert alone is undone.
- Got: exit 0, no listed key, and readers get "5000 mg", although admin's revert is in the history and stands.
- Repeats: 5 of 5. Control (no revert by `es`): 0 of 2. 0.3.0 has it too.
- Cause: `needs_marker` (history/key_revert.rs) and `has_skipped_edit` take any credential's revert of that import for a run of this one.
  So admin's revert leaves no marker, and does not count as partial.
- Fix: omit the marker only if the standing one is by the same credential.
- Script: `undo_cancels_later_revert.py` (5 s; also `--undo`).

## F863. A restore replaces a correct dose with the reverted one that a put carried over
- Kind: wrong, and listed. Promise: O11; "Fields edited outside an import since that version are preserved". F643 is incomplete. It was a lead.
  No fault and no expiry are needed. docs/editing.md counts carried fields as part of a standing edit, but the control does not.
- Steps: export. A bad import adds "5000 mg", and a put changes only the title. Revert the import, which lists the key. The feed corrects the
  value to "500 mg", or deletes the record. Restore the export.
- Got: exit 0 and `repeat`, and readers get "5000 mg" again.
- Repeats: 6 of 6. Control (the export has the record): 0 of 2. 0.3.0 has it too.
- Cause: `repeat_edit` (import/restore.rs) returns the put's whole record if the base is absent.
- Fix: as for F643, repeat only the changed fields on the current record unless a single edit wrote the value, and list the key.
- Script: `restore_repeats_reverted_addition.py` (5 s; also `--delete`).

## F865. An interrupted revert is not detected if its credential has prefixes
- Kind: wrong. Promise: E20; "a restore that would bring back one of its edits is refused, and another revert keeps and lists that record".
  F665 is incomplete. It needs a killed revert of another credential's edits that nobody repeats.
- Steps: week-1 imports "5000 mg", and week-2 overwrites it. A credential whose prefix covers all of week-1 reverts it, and is killed.
  Revert week-2, or restore an export from between the two.
- Got: exit 0, and readers get "5000 mg". The revert lists no key.
- Repeats: 4 of 4. Control (no prefix): 0 of 2. 0.3.0 has it too.
- Cause: `list_partial_reverts` omits every such revert, since the history has only a flag for its scope.
- Fix: store the prefixes with the revert, and check the keys within them.
- Script: `interrupted_scoped_revert_is_not_detected.py` (20 s; also `--restore`).

## F864. (minor) A restore leaves a record without its title if a bad import had deleted it
- Kind: stale. Promise: O11. Plausible after a mass deletion, when someone puts an urgent guide back by hand.
- Steps: export; an import deletes the record; `tpir put --value` without `--title`; restore.
- Got: exit 0 and `keep`. Title, keywords and rank stay lost, and a search for the title finds nothing.
- Repeats: 3 of 3. Control (the import clears the title instead): 0 of 1. 0.3.0 has it too.
- Cause: `compare_fields` counts all four fields of an addition as edited. For an import, `is_left_empty` already excepts the empty ones.
- Fix: do the same in `read_standing_edits`, unless a single edit deleted the record before.
- Script: `restore_omits_title_of_deleted_record.py` (5 s).

## F866. (minor) The history's limit stays at 100 GB after the upgrade
- Kind: promise. The changelog's step 2 asks for a change only "if the publishers' disks lack room for the new default of 600 GB".
- Got: 0.3.0 writes `max_bytes = 100000000000` into every publisher's file, so the new default never applies. By the changelog, that
  does not hold 90 days at the production rate. Every generated configuration has it.
- Repeats: 2 of 2, read from `/v1/table`. Control (created by this release): 600 GB.
- Fix: tell the owner to raise or delete that line.
- Script: `upgrade_keeps_old_history_limit.py` (10 s).

## F867. (minor) A credential's revert of its own import counts as partial once it has lost a prefix
- Kind: a bad import stays; refusal. Promises: E20, O11. F662 is incomplete. Unlikely.
- Steps: a credential for `es/` and `fr/` imports week-1, and week-2 writes "5000 mg" under `fr/`. The credential is issued again for `es/` alone,
  and reverts week-1. Revert week-2, or restore.
- Got: the revert keeps and lists "5000 mg". The restore exits with 2, and advises reverting all of week-1.
- Repeats: 5 of 5. Control (another credential for `es/`): 0 of 2. 0.3.0 does not have it.
- Cause and fix: `list_partial_reverts` ignores the scope if the target is the credential's own. The fix of F865 would cover it.
- Script: `narrowed_prefixes_make_revert_partial.py` (5 s; also `--restore`).

## Verdicts
| Bug | Verdict |
|---|---|
| F665 | Held for credentials without prefixes: its script, and the random histories below. Broke with a prefix: F865 |
| F643 | Its script passes. Broke for a record that the reverted import added: F863 |
| F541, F543, F641, F644, F646 | Code read. Held, in one run of their scripts only |
| F902 | Held in its script: the median put took 0.23 s. An earlier run timed out without a verdict, on a very busy machine |

## Tried without a find
- 18 cycles on 7,000 records of an export, a bad import, and its revert, undo or restore, beside 5,103 puts. There were 160 kills and pauses of the
  leader or a mirror, and 57 commands were killed and repeated. After each cycle, an export was compared with the acknowledged puts.
- 52 random histories of 22 steps by three credentials: puts, imports, both kinds of revert, nested undos and restores, against a model. In 28,
  half of the reverts sent only their first page. Values only, no prefixes, and one credential for each reverted target.
- 21 random histories of 150 keys with values, titles, keywords, stale feeds and confirmations. No put was lost, and no imported field stayed
  unlisted. Nine reports of the checker were titles or keywords of a reverted import; those inspected came with a new value or had never been written.
- 28 random histories with the `tpir` of 0.3.0 against upgraded publishers. No record differed from both pure releases.
- `random_owner_procedures.py`, with an earlier tester's checker: 2,358 edits and 535 lookups.
- 3,000 records of quotes, delimiters and control characters, exported in three formats, compressed, and saved again with minimal
  quoting, semicolons, UTF-16 and as JSON arrays. All 11 files compared as unchanged.
- `tpir table create` repeated after four kinds of error and four early interruptions. `find-manifest` as root left no file of root's.
- Limits: small tables, no partitions, no expiry, and lookups under faults only in the earlier tester's script.

## Leads
Seen once each. The documents arguably allow them:
- A put that changes nothing makes a restore republish the reverted dose that it carried over, also over a later import's correct one.
- `tpir put --as-before`, on a key that a revert has listed, writes the reverted dose without a warning.
- A restore by a credential with prefixes undoes another credential's imported correction, and prints no `overrides` line.
- A restore prints `overrides import revert:ID` for reverts, although it preserves them.

From the code:
- `table create --editor-config` gives every token a credential without prefixes or expiry. The runbook's list of what a new deployment loses omits the credentials.
- A `tpir delete` of an absent key does not keep a feed from adding it again.
- A failed export to a pipe ends at a whole row, so `table create --from-export` would accept the part.
- Not tried: the cost of F665's fix at production size, real systemd units, and a migration from 0.1.0 beyond F644's script.
