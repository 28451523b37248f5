# Finds at 4e648df2: imports, restores and reverts

By an independent model tester, on the unchanged programs with default settings. Scripts are under `reproductions/editing/`. "Fix" is a suggestion.

## F661. A revert or restore publishes a reverted dose if the partial revert is older than its own start
- Kind: wrong. Promises: E20, O11; "Until then, a restore that would bring back one of its edits is refused". F642 is incomplete.
- Steps: a leaked credential puts "5000 mg", and the import week-1 overwrites it. The credential's revert skips that key, because 0.3.0
  runs it or because it is interrupted, and nobody repeats it. Export; import week-2; revert week-1. Then revert week-2, or restore the export.
- Got: exit 0, and readers get "5000 mg". The revert lists no key, and the restore lists `repeat`.
- Repeats: 7 of 7 over the four variants. Control (the partial revert follows week-2): 0 of 4. The last steps were not run on 0.3.0.
- Cause: `list_partial_reverts` omits reverts up to `after_version`, but a marker makes the rollback continue below that version.
- Fix: bound the reverts by the oldest version that a key's rollback reaches.
- Script: `older_partial_revert_is_ignored.py` (15 s; also `--restore`, `--interrupt`, or both).

## F662. Revoking a credential with a prefix makes its complete revert disable other reverts and restores
- Kind: a bad import stays; refusal. Promises: E20, O11. Caused by the fix of F642. No fault is needed.
- Steps: import the good week-1; export; import the bad week-2. A credential for `es/` reverts week-1 in its scope, and is revoked.
  Revert week-2, or restore the export.
- Got: the revert exits with 0, readers still get "5000 mg", and `en/dose` is listed as edited by a credential that could not edit it.
  The restore exits with 2, and advises reverting the whole good import or undoing the scoped revert.
- Repeats: 4 of 4. Control (no revocation): 0 of 2. Neither 685eecdc nor 0.3.0 has it.
- Cause: `list_partial_reverts` reads the credential's present scope, and takes a missing grant as unrestricted.
- Fix: record with the revert that it had a scope.
- Script: `revocation_makes_scoped_revert_partial.py` (10 s; also `--restore`).

## F665. An interrupted revert is not detected if an earlier run was undone
- Kind: wrong. Promise: E20; "another revert keeps and lists that record". F642 is incomplete.
- Steps: week-1 imports "5000 mg", and week-2 overwrites it. Revert week-1, undo that, revert it again, and kill that command. Revert week-2.
- Got: exit 0, and readers get "5000 mg". Repeats: 3 of 3. Control (no first revert and undo): 0 of 3. Not run on 0.3.0.
- Cause, from the code: both runs share an id. `edit_count` includes the undone run, so `target_count > edit_count` is false;
  `was_marked` also accepts the undone marker.
- Fix: count only the edits and markers since the newest undo.
- Script: `interrupted_revert_is_not_detected.py`.

## F663. (minor) A file without a keywords column confirms cleared keywords
- Kind: a correction is overwritten, and listed. Promise: E14; "confirms the fields that the file has". K36 is incomplete.
- Steps: a pharmacist clears the keyword "children". A feed imports a file without keywords, and then one with "children" and "fever".
- Got: `confirm`, and then `overwrite` with exit 0 instead of a conflict.
- Repeats: 2 of 2. Controls (another keyword instead of none; no first import): exit 3. 685eecdc has it, and 0.3.0 does not.
- Cause: `find_confirmed_edit` compares an omitted field as an empty one, and `get_inherited_fields` omits empty fields. By the code, so it is
  for a removed title and a rank set to 0.
- Fix: use `Row::is_inherited`, and record every omitted field.
- Script: `missing_column_confirms_cleared_field.py` (5 s).

## F664. (minor) A record that fits widens fixed rows
- Kind: promise. E22; "Rows are wider only from the put of a record that needs it".
- Steps: `--row-bytes 4096` succeeds with values of up to 3,900 bytes. Put 3,000 random bytes.
- Got: rows of 4,544 bytes. With 4,000 bytes they become 6,016, and the next relayout returns to 4,096 with the same records.
- Repeats: 2 of 2. Control (2,000 bytes): 4,096. 0.3.0 has it too.
- Cause: `choose_for_request` applies `compute_min_block_count`, 1.5 times the record, also to a fixed width. A relayout does not.
- Script: `fitting_record_widens_fixed_rows.py` (10 s).

## Verdicts
All were tried on the real programs.

| Bug | Verdict |
|---|---|
| F541, F543, F641, F643 | Held, in one run of their existing scripts only |
| F289 | Held for growth to 400 MB. F664 is an older, separate cause |
| K36 | Broke for cleared fields: F663. Held for nonempty keywords |
| F642 | Broke: F661, F662, F665. Held for a newer partial revert, and with the changelog's upgrade step |
| F901 | Held: its script (744 MiB), and an import of 40,000 values with 1,800 quotation marks each |
| F902 | Held, in its script only: the median put took 0.11 s |
| F903 | Held: exit 3 in 3 of 3 runs beside 80 writers, and the right record after the repetition, in either order with the writers' revert |
| F904 | Held: too high a version is refused for unchanged rows, and the random histories had no false refusal |

## Tried without a find
- 1,080 random steps in five clusters: puts, deletes, imports, both kinds of revert, undos, exports and restores. They began on 0.3.0,
  continued through a rolling upgrade of the publishers, repeated the old reverts, and killed the leader three times each. After the
  upgrade, an export was compared with an independent model after every step. Limits: values only, sequential commands, imports with
  `--overwrite-corrections`, no expiry, and mirrors that stayed on 0.3.0.

## Leads
- From the code: a partial undo of a revert is never detected, and neither is a partial revert whose undo was itself undone.
- From the code: F662 also follows from adding the name again without prefixes.
- From the code: the restore's advice `tpir revert ID` would also revert a corrected continuation of that import.
- From the code: F643's `writes_value` accepts a put that changed nothing, which then brings back the whole record.
- The refusal for a partial revert exits with 2, where that for a wrong version exits with 3.
- Not tried: the cost of `find_unmarked_keys` at production size, and confirmation masks in an archive that 0.3.0 reads.
