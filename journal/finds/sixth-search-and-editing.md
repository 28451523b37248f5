# The newest fixes to editing and search

Tested at b2e31e2 with default settings. Every script passes with `--control`. The causes come from reading the code.

## F341. Thousands with dots do not match thousands with spaces
S3, S4; F266 is incomplete. `page/dotted_thousands_select_other_dose.mjs`. "innohep 3.500 UI" lists "4 500 UI" before "3 500 UI seringue",
"fragmin 2 500 IE" lists "5.000 IE" first, and "extencilline 2.400.000 UI" lists "600 000 UI" first. All are flagged approximate. Cause:
`may_be_same_number` compares single tokens, and `match_compounds` joins groups without removing the other side's dots. 2 of 2.
Control: the title's separator. **0.3.0 lists the typed dose first.**

## F342. An attached unit disables the other notations of a number
S3, S4. `page/attached_unit_selects_other_dose.mjs`. "dalteparin 2 500IU" lists only "500 IU", and not "2,500 IU". "carvedilol 3.125mg" lists
"25 mg" before "3,125 mg". Flagged approximate. Causes: `may_be_same_number` compares the unit too, and `match_compounds` joins tokens on
one side only. 2 of 2. Control: the title's separator. **0.3.0 lists the typed dose first.**

## F343. A dose after a name that ends in a number counts as a mismatch
S3, S6. `page/dose_after_numbered_name_is_approximate.mjs`. "vitamin b6 100" lists "Vitamin B-6 25 mg, 100 tablets" before "Vitamin B-6 100 mg",
as an exact match; likewise "omega 500". "vitamin b6 100 mg" lists the right one first, but is flagged approximate. Cause: since the fix of
F266, `compare_tokens` grades any three digits after an integer and a space as approximate, unless the term has them after one too. 2 of 2.
Control: doses of two digits. **0.3.0 lists the typed dose first.**

## F344. A quoted ".5 mg" is an exact match for 5 mg
S4, S6. `page/quoted_decimal_matches_tenfold_dose.mjs`. `lorazepam ".5 mg"` lists only "Lorazepam 5 mg", and `storage "-20 C"` lists "20 C" first.
Neither is approximate. Cause: `can_start_number`, from the fix of F267, lacks `"`, `'`, `‘` and `„`. `;` and `—` did the same, once. 2 of 2.
Control: `“ ”`. Also in 0.3.0, which ignored every leading dot and sign.

## F345. 5'10" is an exact match for 5'1"
S4, S6. `page/feet_and_inches_match_other_height.mjs`. Cause: since the fix of F268 the apostrophe is a decimal separator, and
`normalize_number` drops the zero. 2 of 2. Control: 5'11". **0.3.0 lists the typed height first.**

## F346. A restore republishes a reverted edit whose import has expired
E14, E20, and the runbook's "so are reverts of older edits"; F282 is incomplete. `editing/restore_republishes_expired_reverted_edit.py`, which
needs faketime. Day 0: an import writes "5000 mg". Day 60: an export, another import, and the revert of the first. Day 100: the runbook's
restore exits with 0, and readers get "5000 mg". The key is not listed. The line `overrides import revert:first` is no warning, since
the control prints it too while it keeps that revert. Cause: `find_later_edits` and `read_standing_edits` read no archived digests. 2 of 2.
Control: a restore on day 80 gives "500 mg". Also in 0.3.0.

## Tried without a find
- 28 random sequences of about 55 steps (puts, deletes, imports, reverts, undos, reverts of an editor, restores) by three credentials on
  60 keys, half of them with restarts and expiry. An independent model checked the export after each step. Values only, and no concurrency.
- 16 to 20 reverted imports or puts of one field, also with an undone revert and across expiry: no reverted row returned.
- Imports and a restore at a full quota with kept rows, and an import by the command of 0.3.0.
- A paused export whose token is replaced or revoked, or whose leader is killed: it exits with 3, and edits continue.
- A large import beside repeated dry runs of a relayout: it fell back to slower indexing, and a search found its record.
- 35 searches of synonyms, pins and doses beside punctuation, numbers and Chinese text, compared with 0.3.0.

## Leads
Seen once, without a script:
- "lorazepam 0. 5 mg" lists 5 mg first, flagged approximate; 0.3.0 lists 0.5 mg first.
- "mucopolysaccharidosis 4" is approximate for type IV, and listed type I before it while another title had a "4".
- After 16 reverted puts of a field, a feed's wholly new value is a conflict.
- Stray quotes still merge CSV rows with exit 0, as in 0.3.0: around a first column of long Cyrillic titles, and around rows with "1,200 mg"
  and a heading line.
- One run of the import beside dry runs did not end within the script's 120 s on a very busy machine. A second run took 37 s.

Not tried: a revert that writes only a marker during an import; F289; quotas after `revoke`, `add` and a revert; load with paused or
cut-off nodes; the searches in a browser.
