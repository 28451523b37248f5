# Finds at 1a90daf: imports, reverts, expiry, quotas, CSV reading

By an independent model tester, on the unchanged programs with default settings. "Fix" is a suggestion. The scripts belong in
`reproductions/editing`. `history_expiry.py` restarts every node under `faketime`, so that the default 90 days pass.
Each control exits with 0. Each script showed its bug in 2 of 2 runs.

## F281. After two reverts have expired, an import undoes a correction and lists nothing
- Kind: loss. Promises: E14 ("corrections never expire"), B9. Plain use. Regression: 0.3.0 keeps the correction.
- Steps: the pharmacy corrects "500 mg" to "650 mg"; two bad releases overwrite it; admin reverts both, the older first; 95 days pass; the feed has "500 mg".
- Got: exit 0, "1 changed", no `keep`; readers get "500 mg". Before the expiry the row is kept. A dry run also accepts the reverted "5000 mg".
- Cause: the first revert's only trace is a marker, which changes no field. The archive's `retain_needed_digests` (protocol/src/provenance.rs) keeps such a digest only
  if it is its writer's newest. Without it, the first release counts as the feed's standing import, which ends the correction's protection.
- Fix: retain a revert's digest while one that it selects is retained. In `FieldChanges::new`, conflict if the newest standing change does not explain the current field.
- Script: expiry_forgets_revert_marker.py. Control: revert the newer release first.

## F282. A revert republishes a reverted import's row once that import has expired
- Kind: wrong. Promises: E20; editing.md "bring back no reverted edit", "the order of reverts does not matter". Plain use. 0.3.0 does the same.
- Steps: day 0, release-1 writes "5000 mg"; day 30, release-2 writes "5 g", and `revert release-1` keeps the record; day 95, `revert release-2`.
- Got: exit 0, "1 reverted", nothing listed, no `--allow-incomplete`; readers get "5000 mg". The first revert's marker is still in the history.
- Cause: `Rollback` runs out of stored edits while it holds a revert whose target it has not met. `KeyRevert::finish` (history/key_revert.rs) does not check that, and reads no archive.
- Fix: the older record is gone, so list the key, or require `--allow-incomplete`.
- Script: revert_republishes_expired_reverted_edit.py. Control: day 85 gives "500 mg".

## F283. An import republishes a reverted row if three newer imports of it were reverted too
- Kind: wrong, loss of a revert. Promises: E14; editing.md "what a revert undid: keep". Plain use, no expiry. Regression: 0.3.0 exits with 3.
- Steps: a feed writes four wrong doses in four releases; admin runs `revert --editor cms`; the feed sends the first of them again.
- Got: exit 0, nothing listed; readers get "5000 mg".
- Cause: `KeyDigests` (history/provenance.rs) compacts stored edits too, to three `Reverted` imports. verdict.rs has `may_omit_corrections`, but nothing like it for `reverted_edits`.
- Fix: return all reverted edits that are stored, or conflict if their slots are full.
- Script: fourth_reverted_import_returns.py. Control: three releases.

## F284. Ninety days after a feed reverted its own import, its next change of such a row refuses the whole file
- Kind: refusal. Promise: E14 (the record has no correction). Plain use by one credential. Regression: 0.3.0 writes the row.
- Steps: a good import, a bad import, its revert; 95 days pass; a new value. Got: exit 3, `conflict "dose": ... by cms, import revert:release-2`.
- Cause: these three digests fill `RETAINED_IMPORT_COUNT`, so `may_omit_edits` holds although nothing is omitted. `reset_tracker` then makes the revert a standing correction.
- Fix: record whether digests were dropped, or cancel a revert whose result is the `before` of a retained target.
- Script: expired_own_revert_blocks_feed.py. Control: day 85.

## F285. A change of title cancels a feed's confirmation of a value (K36 is incomplete)
- Kind: refusal. Promise: editing.md, the `overwrite` row of the table. Plain use. 0.3.0 refuses too.
- Steps: the pharmacy corrects a dose; the feed confirms it; the next release changes the title, and the one after it the dose. Got: exit 3.
- Cause: as in F281. The confirmation is a marker, and is dropped from the reply once its writer has a newer import of the key, so `is_seen_by` fails.
- Fix: retain each writer's newest marker separately.
- Script: title_change_cancels_confirmation.py. Control: the title stays.

## F286. The undo of a revert leaves the quota's usage wrong (F152 is incomplete)
- Kind: guard, refusal. Promise: E27. Plain use. Regression: 0.3.0 counts both cases correctly.
- Steps: a credential with a quota of 100 records imports 100; admin reverts that, and undoes the revert. Got: it adds 100 more.
  With `--deletion` the reverted import deleted its 100 records: it ends with none, and can add none.
- Cause: leader/batch.rs `refund_quota` adjusts the target's editor. For an undo that is admin, who has no quota.
- Fix: follow a revert's target down to the editor of the original edits.
- Script: undo_of_revert_miscounts_quota.py, also with `--deletion`. Control: neither revert nor undo.

## F287. Real, valid CSV files that 0.3.0 imports are refused
- Kind: refusal; `--quoting standard` gets past it. Promises: E15, E16: MedQuAD as CSV must still import. Regression of the fixes of K1 and F171.
- Steps: write `health_text.jsonl.gz` with Python's `csv.writer` as `id,title,text`. `import` and `cluster up --import` refuse three rows, such as "48,XXYY syndrome".
  `text;id` is newly refused too. So is a cell of four lines of which two have "4,000 mg" and "2,000 mg". The script's two files have no second reading: `--quoting none` refuses them.
- Cause: merged_rows.rs refuses if most lines have at least the header's number of cells, even if they have too many, or the delimiter is inside a number.
  `may_be_prose` does not apply to that majority.
- Fix: apply the prose rules to the majority too, and count no line that is wider than the header.
- Also newly refused, by `resembles_rows`: the headers `id,2023,2024` above numbers, and `ISO,Dose` above `DEU` with `--key-field ISO`. editing.md documents that rule; the changelog omits it.
- Script: valid_csv_is_refused.py. Control: `--quoting standard`.

## F288. One corrected record keeps a resumed import from indexing its titles (F144 is incomplete)
- Kind: stale. Promises: C9, E11. One scan server is down. 0.3.0 misses the record too.
- Steps: an import of 2,500 titles is interrupted after its writes; an editor corrects one of its records; the import is run again.
- Got: exit 0, and 65 s later a search still misses its records.
- Cause: cli import/indexing.rs takes the deferred records for its own only if `unindexed_record_count <= unchanged_count`; the kept row makes that 2,500 against 2,499.
  It then only warns of "records of other imports".
- Fix: index the earlier edits of this import id, or use the smaller of both counts.
- Script: resumed_import_skips_indexing.py. Control: no correction.

## F289. (minor) Imports widen rows that `--row-bytes` has fixed (F19 is incomplete)
- Promise: E22; editing.md "wider only from the put of a record that needs it". 0.3.0 widens them too.
- Steps: `--row-bytes 6144` on a table with a record of 4,000 bytes; import random values of up to 4,000 bytes. Got: rows of 6,912 bytes. Also seen: 8,192 to 9,216.
- Cause, from reading: placement/src/plan.rs `place_from_dimensions` answers `ProbesExhausted` with `widen_rows`, which disregards `is_width_fixed`.
- Fix: add rows first if the width is fixed, or document the exception.
- Script: growth_widens_fixed_rows.py (random; up to eight imports). Control: values of up to 1,000 bytes.

## What held
- CSV and TSV exports of 12 random tables of quotes, delimiters, line breaks, byte order marks and field names import back unchanged.
- Ditto marks, stray quotes in the first column, and a repeated header after a byte order mark are refused or read correctly. `medquad_guides.jsonl` as CSV is accepted.
- The gap of `--from-export` outlasts expiry. `--keep-edits-after` refuses a future version.
- In about 20 random imports of large records, the dry run and the import agreed on row width, and such a refusal changed nothing.
- One run on 25,000 keys, whose history 0.3.0 began: an import, two reverts out of order, their undos, a restore and its revert. Each command was killed, then run twice at
  once while the leader was killed, beside 187 puts in all. The export equalled the expected table after each step.

## Leads
Seen once, without a script:
- An import beyond the quota passes `--dry-run`, then publishes a part of the file and exits with 3.
- After `--from-export`, the revert of an import with a chosen id needs `--allow-incomplete` until the gap expires, although nothing can precede the deployment.
- Still read wrongly with exit 0, as in 0.3.0, and perhaps undecidable: `key,value,notes,` above rows that all look like `para,Take at most 4,000 mg,`;
  the headerless `ID,Idaho` if one key below is longer; stray quotes around `warfarin forte, 3 mg` and `warfarin 5,5 mg`.
- An import with prefixes widened rows from 41,088 to 52,096 bytes with records of at most 15,000: the traffic checks seem to disregard the widening of F289.

From reading only:
- F282 should also hold for a restore, and for a lost history. F283 should also hold for nine reverted puts.
- `remove_corrected_edits` (sender.rs) disregards a revert that arrives during an import if it writes only a marker, so the import may write the reverted row.
- The id of a 0.3.0 revert with `--before-version` has no end, so `is_reverted_by` selects more than that revert did.
