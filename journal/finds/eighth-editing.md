# Finds in the fixes of commit cddf8b1a

All ran on the release programs with default options. Release 0.3.0 was not run: it has none of the three mechanisms.

## F541: a confirmation has no effect after three imported corrections

- Promise: E14, and docs/editing.md: a new value is written if the credential "confirmed the corrections, fewer than eight". Nothing is lost.
- Steps: one credential imports three doses. Another imports the last one, listed as `confirm`, and then a new one: exit 3.
- Cause: `FieldChanges::new` sets `may_omit_corrections` at the retained count, which is three for imports. K36 does not list this case.
- 3 of 3 runs. The control, with two imports, passes. `editing/confirmation_fails_after_three_imports.py`.

## F542: a reverted import defeats the check of a restore's version

- Promise: O11, as in F447. It needs a version that is too high. The runbook's "in that version or since" describes the check correctly.
- Steps: export; put and delete; export again. Import the first file with `--overwrite-corrections`, and revert that. Restore the first
  file with the second one's version: exit 0, and both corrections are undone. Their keys are not listed; only the import and its revert are.
- Cause: `Row::matches_any_record` accepts the `before` of a revert, which is a record that only a reverted import wrote.
- 3 of 3 runs. The control, without the reverted import, is refused. `editing/restore_version_check_accepts_reverted_row.py`.

## F543: an overtaken revert writes under a second id

- Promise: E20, the printed id undoes a revert. Nothing is lost.
- Steps: `revert ID --editor pharmacy` beside another credential's import with the same id on one of its keys. The revert prints only
  `revert:ID`. Its undo exits with 2: "name one of revert:2:ID@pharmacy, revert:1:ID@pharmacy".
- Cause: the retry of F450 calls `RevertTarget::select` again, and the id is shared by then. `PageRetry` keeps only the run number,
  and `apply_page_with_retries` drops the retry's `revert_id`.
- 4 of 5 runs, each within 8 rounds. The control, with another id, passes 40 rounds. `editing/overtaken_revert_changes_its_id.py`.

## Tried without a find

- 37 random scenarios of concurrent reverts and nested undos, compared with a model of the standing imports. In three more a command
  failed. The one inspected had a revert split between two credentials, whose undo needs `--editor`; that undo was correct in one later trial.
- 46 random histories with JSON Lines and CSV exports: no restore with the true version was refused, and repeating it changed nothing.
- 58 imports of 1,000 rows under a byte quota, 32 of them refused: the dry run always agreed, and no refusal wrote anything.
- Seven reverts beside one loop of puts on the same key.

## Leads, from reading only

- F543 without `--editor`: the retry should exit with 2 ("several editors") after a part of the revert is written.
- F447: unchanged rows and repeated edits are not checked, so a version that is too high leaves an overwritten correction unrepeated.
- F448: if a bad import deleted the record, a repeated change of its title brings back the reverted value that it carried over.
- F195: a batch that fits the quota is sent in halves after `too_large`, and the first half may not fit.
- F450: a key that overtook all nine attempts is listed like any later edit, so nothing says that the revert must run again.
