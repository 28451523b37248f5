# Finds at 338c9c1: editing

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

## 1. After the feed's credential has reverted single edits, its next import silently undoes older corrections
- Kind: loss. Promise: E14 ("Corrections never expire"), B9. New.
- Steps: admin imports a feed (dose = 500 mg). pharmacy puts 650 mg and deletes "recalled". A leaked credential puts both keys.
  admin runs `tpir revert --editor leaked --after-version V` (or the runbook's exact restore of an export), which brings
  the corrections back. admin imports next week's feed, without options; its rows are still the old ones.
- Expected: both are listed as `keep`. Got: exit 0, no `keep`, no `overwrite`, no warning; readers get 500 mg and the withdrawn guide.
- Repeats: every run, both variants. Control (no leaked edits, no repair): exit 0.
- Cause: crates/owner/editor/src/import/verdict.rs:62-71 (`FieldChanges::new`). A revert or restore is an import of the credential
  that ran it. "Imports that together changed nothing" are searched only among consecutive imports, so a revert of
  single edits takes `(None, true)` and discards every older correction of the field.
- Fix: an own import that only returns a field to what an older correction wrote must not end that correction. Let the search for
  the restored record pass single edits, and never let an import id `revert:*` count as the feed's own change.
- Script: own_revert_ends_correction_protection.py

## 2. A restore with `--keep-edits-after` writes a revoked credential's reverted edits again
- Kind: loss (an acknowledged revert is undone; readers get content that is neither in the export nor in the table). Promise: O11, E20, B9. New.
- Steps: export at V. A leaked credential changes, deletes and adds a record. Revoke it; `tpir revert --editor leaked --after-version V`.
  Later a bad import changes an unrelated record; run the runbook's `tpir import backup --keep-edits-after V --delete-missing --delete-missing-titles`.
- Expected: the three records, which equal the export, stay. Got: exit 0; dose is "50000 mg" again, the guide is deleted again, the spam
  record is back. They are printed as `repeat`, like any preserved correction. The edits now belong to admin, so `revert --editor leaked` keeps them.
- Repeats: every run. Control: exit 0.
- Cause: crates/owner/editor/src/import/restore.rs:69 (`replay_single_edits`) replays each edit without an import id and drops each with one;
  a revert has the id `revert:@leaked:V`.
- Fix: before the replay, cancel reverted edits together with their revert, as `find_standing_edit` does in the publisher.
- Script: restore_repeats_reverted_edits.py

## 3. `revert --editor` restores that editor's own earlier edit and reports "reverted", with nothing listed
- Kind: wrong / broken promise. Promise: E20. New.
- Steps: (a) leaked puts BAD1, BAD2; the owner reverts from too late a version; leaked puts BAD3; revoke; revert from the right version.
  (b) leaked changes a title; pharmacy corrects the value (`tpir put` keeps the title); leaked changes the value; revoke; revert.
- Expected: the record is as before the credential's edits, or is kept and listed. Got: "1 reverted, 0 already as before, 0 edited later and kept",
  exit 0, and the table has the credential's value (a) or title (b). A second run says "already as before".
- Repeats: every run, both variants. Control: exit 0.
- Cause: crates/owner/publisher/src/history/revert.rs:154-158 (`judge_entry`): `take_while(is_own)` stops at any other edit, even a
  revert of the same editor, and the earlier entries are `Superseded`, which is neither counted nor listed.
- Fix: cancel reverted edits with their revert when finding `first_edit`; if an earlier edit of the target remains below a standing edit, list the key.
- Script: editor_revert_restores_own_earlier_edit.py

## 4. A revert right after a stopped import exits 0 and leaves thousands of the import's records
- Kind: wrong (success reported, bad rows stay). Promise: E20, E10. New. No fault is needed.
- Steps: start `tpir import --import-id ID` (8,000 changed rows); SIGINT; wait for the exit; at once `tpir revert ID`, as in
  `timeout N tpir import ... || tpir revert ID`. This follows "Stop a running import before you revert it".
- Expected: no row of the import remains. Got: "248 reverted, 0 already as before, 0 edited later and kept", exit 0; 2,584 to 5,168 bad rows stay and
  readers get them. If nothing was committed yet, it exits 2 with "the history has no import", and 812 to 1,297 rows then appear.
- Repeats: 3 of 3 runs, within 3 attempts. The window is one version (0.2 to 0.9 s here), while under about 2,000 edits are committed. Control (4 s pause): exit 0.
- Cause: crates/owner/publisher/src/api/revert.rs:25-30 plans on the newest committed version while the sequencer is planning or committing
  more requests of the import; the page has no `next_cursor`, and nothing looks again (crates/cli/src/commands/revert.rs:88).
- Fix: after applying the last page, select the target again and return a cursor if it has grown; wait for the version in flight before the first page.
- Script: revert_misses_last_version_of_stopped_import.py

## 5. An import without options undoes two kinds of correction and lists neither
- Kind: loss. Promise: E14. New. Both exceptions are deliberate in the code and in no document.
- Steps: (a) cms's feed adds a guide and raises a dose; `safety` withdraws the guide and restores the dose with its own import; cms's next feed
  rewords both rows. (b) the feed's own credential adds a record with `tpir put`; its next feed has `--delete-missing`, or another value for that key.
- Expected: (a) exit 3, two conflicts; (b) `keep`, and `overwrite`. Got: exit 0, only counts; the withdrawn guide and "5000 mg daily" are served; the urgent record is gone.
- Repeats: every run. Control (the same changes by `put` and `delete` of `safety`): exit 0.
- Cause: crates/owner/editor/src/import/verdict.rs:67-70 takes any import that restores an earlier hash for a revert, which protects only against the very
  row that it replaced; verdict.rs:113-114 drops the verdict for an own addition.
- Fix: (a) treat only import ids `revert:*` (and restores) as reverts; (b) give own additions the verdicts of other own corrections.
- Script: import_undoes_unprotected_corrections.py

## 6. `tpir import` without `--allow-wider-rows` multiplies every lookup's traffic, even when it is refused for that reason
- Kind: broken promise (a guard is bypassed; a refused command has a lasting effect). Promise: E9, E3. New. Plain use.
- Steps: 300 guides of 1 KB. `tpir put` of one 60 KB record is refused, as promised. (a) import 300 such records. (b) import 100 records of 200 KB.
- Expected: exit 3 and unchanged rows. Got: (a) exit 0; a lookup downloads 565,760 bytes instead of 9,280. (b) exit 3, "confirm with allow_wider_rows",
  0 records written, and a lookup downloads 628,160 bytes until a relayout. `--dry-run` says nothing.
- Repeats: every run (4 sizes tried). Control (with the option): exit 0. `POST /v1/reserve {"total_bytes": 10000000}` on a near-empty table gave rows of 1.5 MB in the same way.
- Cause: crates/owner/editor/src/import.rs:59-66 reserves first; crates/owner/placement/src/plan.rs (`Plan::reserve`) widens rows for the new mean record size;
  crates/owner/publisher/src/leader/batch.rs (`add_reservation`) has no confirmation, and leader/row_width.rs measures the puts against the widened rows.
- Fix: apply the traffic check to a reservation, with `allow_wider_rows` in its request, and never take a mean above the largest record that will be written.
- Script: import_reservation_bypasses_wider_rows_check.py

## 7. One unconfirmed put multiplies every scan server's matrix, far beyond `edits.max_table_bytes`
- Kind: broken promise. Promise: O6 (max_table_bytes), O20 (memory), E8. New. Plain use.
- Steps: 100,000 small records (matrix 10 MB), `max_table_bytes` 30 MB; `tpir put` of 13,000 incompressible bytes, which never needs confirmation.
- Expected: the table stays near the limit, or the put is refused. Got: exit 0; the matrix has 128 MB and a scan server's memory goes from 44 to 102 MB.
  Further unconfirmed puts (18 KB, 30 KB) reach 277 MB; a confirmed one of 60 KB reaches 553 MB, and its message names only traffic. The relayout that would shrink
  it to 35 MB is then refused: "the table would have 34578432 bytes; edits.max_table_bytes is 30000000". I did not run scan servers out of memory.
- Repeats: every run. Control (100 bytes): exit 0.
- Cause: crates/owner/placement/src/growth.rs:41 widens every row and keeps the row count; leader/batch.rs (`plan_edits`) checks only `record_bytes`, while
  relayout/build.rs checks `matrix_bytes`.
- Fix: check the new `matrix_bytes` against the limit, and require confirmation (naming memory) or a relayout first if it multiplies the matrix.
- Script: wide_record_multiplies_matrix.py

## 8. With a shared import id, `tpir revert revert:ID` republishes another credential's bad import
- Kind: wrong. Promise: E20 ("is undone by `revert revert:ID`"; "Imports are separate per credential"). New.
- Steps: cms imports a bad dose as `weekly`; revert it. pharmacy imports as `weekly`; `tpir revert weekly --editor pharmacy`; undo that with the documented `tpir revert revert:weekly`.
- Expected: pharmacy's record returns. Got: exit 0, "1 reverted"; pharmacy's record stays reverted and cms's "50000 mg" is served again. Without the older revert, or with `--editor pharmacy`, exit 2 ("no import").
- Repeats: 3 of 3. Control (distinct ids): exit 0.
- Cause: crates/owner/publisher/src/history/selection.rs (`select_import`): the revert's id becomes `revert:ID@EDITOR`, which no document has and `tpir revert` does not print.
- Fix: print the revert's id; treat `revert:ID` as ambiguous when a `revert:ID@*` exists too.
- Script: undo_of_revert_selects_other_editors_import.py

## 9. The revert of an import that was resumed after a loss of the history is partial, unconfirmed and silent
- Kind: wrong. Promise: E20 ("needs `--allow-incomplete` across a gap"). New; needs the loss of all publisher disks.
- Steps: an import writes 60 of 100 rows; all publisher disks are lost and recover; resume with the same `--import-id`; `tpir revert ID`.
  (The script stands in for the interruption with a first run of 60 rows under the same id.)
- Expected: exit 3, asking for `--allow-incomplete`. Got: exit 0, "40 reverted", no gap named; 60 bad rows stay.
- Repeats: 2 of 2. Control (restart with the disks): exit 0.
- Cause: history/selection.rs (`select_import`) checks only gaps after the import's last version; reader.rs (`count_import_edits`) numbers a resumed part from the stored parts alone.
- Fix: also require confirmation for a lost range between the import's first and last version, or directly before its first.
- Script: revert_across_gap_needs_no_confirmation.py

## 10. `--row-bytes` does not persist: a deleted large record keeps every lookup six times larger through later relayouts
- Kind: broken promise. Promise: E22; edit-api "Rows stay wide after its deletion, until a relayout". New. Plain use.
- Steps: `table relayout --row-bytes 2048`; put a 12 KB record; delete it; `table relayout`.
- Expected: 2,048. Got: 18,048 (93 KB a lookup instead of 14 KB). An import alone turned a chosen 1,024 into 1,344.
- Repeats: 3 of 3. Control: exit 0.
- Cause: crates/owner/publisher/src/relayout/build.rs:62-69 (`choose_row_bytes`) stores only that a width was chosen, and takes the current width.
- Fix: store N; use max(N, what the largest record needs).
- Script: manual_row_width_is_lost.py

## Known bugs, confirmed on the programs
- K36: feed 500; another credential puts 650; feed 650; feed 700 exits 3 with a conflict.
- K1 (by `--dry-run`, exit 0): `key,value / a,"x, y / b, z" / c,1` drops b; headerless `id,first / b,second` drops the first row; so does `--key-field a` on `a,first / b,second`.

## 11. An import's indexing fallback writes its rows again, and silently undoes a later acknowledged import
- Kind: loss. Promise: B9, E10, E22. New. Needs one operator down.
- Steps: stop scan-7. Import 3,000 new titles; every record is written and served, and the command waits (up to 120 s) for its relayout. The same credential
  imports a one-row fix: exit 0, and readers get it. The relayout fails (the script stops mirror-7 to end the wait).
- Expected: the fix stays; the last step only indexes. Got: "indexing the titles without a relayout", exit 0; readers get "5000 mg" again. Neither command names the key.
- Repeats: 2 of 2. Control (no process stopped): exit 0.
- Cause: crates/owner/editor/src/import.rs:80-92 (`index_written_records`) sends the file's rows; import/sender.rs:73-93 (`remove_corrected_edits`) retries over the
  credential's own later imports (and, by the code, its reverts).
- Fix: make each rewrite conditional on `if_content_hash` of what this import wrote, and skip those that fail.
- Script: indexing_fallback_undoes_later_import.py

## 12. After about three weeks of history on its records, an import always fails with "the publisher is unavailable"
- Kind: refusal. Promise: E11 ("running it again resumes it"), E14, B8. New. Plain use, if edits concentrate on the imported records.
- Steps: another credential updates 10,000 clinic records through the API, 1,600 to 1,736 times (22 to 24 days at 30,000 edits an hour; the history keeps 90).
  Then `tpir import clinics.jsonl --keep-corrections --dry-run` on the idle cluster.
- Expected: a result. Got: exit 3, "timed out after 30s: the leader has not replied", on every try; a put works. One `/v1/provenance` request takes
  2.2 s after 1M edits, 16 s after 7M and 38 s after 17M. At 12M the import still worked, in 128 s. The threshold depends on the CPU; the growth is linear.
- Repeats: 2 of 2 clusters (3 imports). Control (updates to other keys; it stops at 1M edits, where the request takes 0.1 s): exit 0.
- Cause: crates/owner/publisher/src/history/provenance.rs:29-33 decompresses every stored edit of all 10,000 keys twice on one thread, returns 1,500 keys, and repeats
  that for each page; crates/owner/editor/src/api_client.rs:32 allows 30 s.
- Fix: keep each key's retained digests in the archive table at insertion, or read keys lazily and stop at the eighth change; end a page by work done.
- Script: import_times_out_on_long_history.py (about 13 minutes and 3 GB when the bug shows)
