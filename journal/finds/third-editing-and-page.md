# Finds at 4db370b: editing, CSV reading, the page

By an independent model tester, on the unchanged programs. "Fix" is a suggestion. `local_cluster.py` and `support.mjs` are copies from
`reproductions/editing` and `reproductions/page`. Each script showed its bug in every run (at least 2), and its control exits with 0.

## F161. An import republishes a row that another credential reverted, if its own credential reverted a newer import
- Kind: wrong, loss of a revert. Promises: E14, E20. Plain use. Regression of 13cdc02: 0.3.0 keeps the record.
- Steps: cms imports "5000 mg" (release-1) and "5 g" (release-2); cms reverts release-2; pharmacy reverts release-1; the next feed has "5000 mg".
- Expected: `keep`. Got: exit 0, `overwrite "dose": ... by cms, import revert:release-2`; readers get "5000 mg".
- Cause: editor/src/import/verdict.rs `FieldChanges::new` pairs each reverted edit with the nearest newer revert, but reverts nest (r1, r2, revert r2, revert r1).
- Fix: let `RevertTracker` report which revert undid an edit, or pair them with `is_reverted_by`.
- Script: nested_reverts_lose_protection.py

## F162. After an export has been edited and imported again, no revert can undo a leaked credential's earlier puts
- Kind: refusal (the bad records stay). Promise: E20. Plain use. Regression of the fix of K36: 0.3.0 reverts the record.
- Steps: a leaked credential puts "5000 mg"; admin exports, changes another row and imports the file, which "confirms" the put; revoke; `revert --editor leaked`.
- Got: "0 reverted, 1 edited later and kept". "Revert the newer first" does not help: that revert writes nothing for the key, so the confirmation stands for good.
  By the code, a reverted import's confirmations also still let the next feed overwrite the correction (`is_seen_by`).
- Cause: history/revert.rs `Remainder::add_edit` takes an import's write that changed nothing for a later edit. `OpenRevert::has_undone` stops at it too.
- Fix: in reverts and in the tracker, pass over an import's write whose hashes before and after are equal.
- Script: confirmation_blocks_revert.py

## F163. Undoing the second of two reverts of an editor also undoes the first (F141 is incomplete)
- Kind: wrong. Promise: E20; CHANGELOG "prints an id that undoes only itself". Plain use. F141 names this case.
- Steps: `revert --editor cms --after-version 2 --before-version 4` removes "5000 mg"; the same without `--before-version` undoes one good edit; undo that by its printed id.
- Got: both print `revert:@cms:2`; the undo has "2 reverted", and readers get "5000 mg".
- Cause: history/selection.rs `select` omits `before_version` from the id, and `choose_run_number` looks only for edits since the first run.
- Fix: put `before_version` into the id, or start a new run whenever the previous one has completed.
- Script: undo_of_wider_editor_revert.py

## F164. A restore writes a revoked credential's edit again, although `revert --editor` had left nothing of it (F2 is incomplete)
- Kind: wrong. Promises: O11, E20. Plain use.
- Steps: export; a leaked credential puts "5000 mg"; an import with `--overwrite-corrections` repairs it; revoke; `revert --editor leaked` says "1 already as before,
  0 kept"; a later bad import; restore with `--keep-edits-after`.
- Got: exit 0 with a line `repeat "dose"`; readers get "5000 mg". No command can mark that put as reverted.
- Cause: a revert that writes nothing leaves no trace (history/revert.rs `KeyRevert::finish`), so import/restore.rs `replay_single_edits` finds the put standing.
- Fix: record the selection of each revert, and treat the edits in it that are no longer in effect as reverted; or refuse to repeat a revoked credential's edit without an option.
- Script: restore_repeats_edit_that_revert_skipped.py

"The old page" below is the page of 338c9c1, bundled with the new client. Page scripts run Chromium and Firefox, with equal results.

## F165. After "per day" in Hebrew, Arabic or Persian, "1 500 mg" is drawn "500 mg 1"
- Kind: wrong. Promise: L7. Plain use. Regression of the fix of F38: the old page keeps the order.
- Also "1 1/2" becomes "1/2 1", "12 500 IU" per week "500 IU 12", and "140 / 90" becomes "90 / 140".
- Cause: web/page/content/values.ts. `LABEL_PATTERN` accepts the prefixes that mean "per" (ליום, ביום, في اليوم, در روز) and a colon, and `isValueBoundary` then ends
  the value at its first space, unless a unit or a group with a leading 0 follows.
- Fix: after day, week and month, never split a valid grouped number, mixed number or operator; where both readings remain, keep the source order with a visible gap.
- Script: rtl_daily_dose_is_split.mjs

## F166. An evening dose stands under "Morning" if the last column has no heading (F41 is incomplete)
- Kind: wrong. Promise: L7. Plain use, with tabs (as a spreadsheet copies it) or spaces.
- Steps: `Drug⇥Morning⇥Evening`, `Simvastatin⇥⇥20 mg⇥with food`, `Ramipril⇥5 mg⇥⇥fasting`. Got: a table with the row Simvastatin, 20 mg, with food.
- Seen once each, not in the script: a header `Morning Evening` with one space puts all doses into one column; without digits, a first row of data becomes the header, and a
  phone shows "Adults: Children", "one tablet: half a tablet".
- Cause: web/page/content/columns.ts `splitCells` accepts `spacedRows` whenever the counts are equal, although `GAP_PATTERN` has swallowed empty cells.
- Fix: accept `spacedRows` only if the cells of each column overlap in the source, and no gap has two tabs; otherwise use `renderAlignedSource`.
- Script: unnamed_column_shifts_doses.mjs

## F167. Ordinary prose is taken for columns, and drawn in a font of 2 to 5 px
- Kind: unreadable guide. Promise: L7. Plain use. Regression of the fix of F41.
- Steps: two lines that each have a doubled space after a comma, or a nested list as a word processor copies it (`a)⇥...`, `⇥i.⇥long text`); open it 360 px wide.
- Also, such lines lose their Markdown: `- See [leaflet](URL)  for more` shows as source in a table, without a link.
- Cause: plain-blocks.ts `isRow` needs only one gap, and has no length limit for tabs and bars; `.aligned` in content.css has no minimum font size.
- Fix: require gaps at common offsets; if the font would fall below about 10 px, wrap the lines as prose or show labelled fields.
- Script: prose_is_drawn_as_tiny_columns.mjs

## F168. "Adrenaline 1 : 1000" is still reversed before a word that starts like a unit (F39 is incomplete)
- Kind: wrong. Promise: L7. Before יחד ("together") or ملائم ("suitable") it is drawn "1000 : 1".
- Cause: values.ts `STARTS_WITH_DOSE_PATTERN` has no word boundary after `RTL_UNITS` (יח, مل, مغ, واحد). Fix: list whole words.
- Related, for F38: `RTL_LABELS` lacks בני and בגילאי ("aged") and weights, so "ילדים בני 12 250 מ"ג" is drawn as the one number "12 250".
- Script: rtl_ratio_before_word_is_reversed.mjs

## F169. A soft hyphen still vanishes unless it touches a digit (F129 is incomplete)
- Kind: wrong. Promise: L7. "1 - 2 tablets" is drawn "1 2 tablets", "O-" is drawn "O", and "-.5" and "- 20 °C" lose their sign.
- Cause: characters.ts `SOFT_HYPHEN_PATTERN`. Fix: draw every soft hyphen that does not stand between two letters.
- Script: soft_hyphen_drops_sign.mjs

## F170. Phone links still dial a part of a number, or other digits (F45 and F127 are incomplete)
- Kind: wrong (minor: the dialog shows the number). Promise: L8; browser.md "only if its digits cannot include or omit others".
- "555. 123. 4567" dials 555 (the old page was right); "1-800-273 (TALK)" dials 1800273; "116 117 10 to midnight" dials 11611710; a date or postal code after a comma is linked.
- Cause: phone.ts `CLAUSE_END_PATTERN` accepts ". " before digits, and any bracket with letters; `continuesList` accepts any shape.
- Fix: no clause end before further digit groups or capitals in brackets; continue a list only with the first number's prefix or shape.
- Script: phone_link_is_truncated_or_extended.mjs

## F171. Three CSV files with a second reading are still imported wrongly, with exit 0 (F6 and K1 are incomplete)
- Kind: wrong, loss of rows. Promise: E15. 0.3.0 does the same.
- (1) With `--field-names key,value` and the first row `aspirin;"Forte" 0,5 g`, every row is split at its decimal comma.
  Cause: header.rs `select_data_delimiter` counts no row for a delimiter whose first row is malformed. Fix: count cells without regard to quotes too.
- (2) Two stray quotes merge four rows if one row between them has a space after its comma, although the others look like rows. (3) The same after a tab, below a quoted header.
  Cause: merged_rows.rs needs `all` lines to be rows, and applies the prose rule to tabs. Fix: refuse if most lines are rows; apply the rule only to `,` and `;`.
- Script: csv_second_reading_is_accepted.py
