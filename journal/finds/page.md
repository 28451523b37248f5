# Finds at 338c9c1: the readers' page and search

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

Every script is run as `node SCRIPT.mjs [--control]`, with TPIR, TPIR_CHECKOUT and BASE_PORT (61 ports), and imports `support.mjs`.

## 1. The page joins digits across a CR, form feed, vertical tab or U+2028: 5 mg is drawn as 15 mg
- Kind: wrong. Promise: L7 (B9). New.
- Steps: store `Week 1<CR>5 mg<CR>Week 2<CR>10 mg` (line ends of Excel for Mac and old Mac files; VT is Word's and PowerPoint's manual line break, FF comes from PDF extraction), as text or in a JSON string. Open it on the page.
- Expected: four lines. Got: `Week 15 mgWeek 210 mg`, under "Verified against the publisher's signature" (confirmed on a screenshot).
- Repeats: 14 of 16 guides in each of 2 runs. CR, FF and U+2028 in Chromium and Firefox, VT in Firefox. Control (LF): 0 of 16.
- Cause: web/page/content/markdown.ts:28 (`renderMarkdown`) and json.ts:38-40 pass these characters to a `white-space: pre-wrap` element, where they have zero width. `restoreParagraphs` and json.ts look only for `\n`.
- Fix: before parsing, and for each JSON string, field name and title, replace `\r\n?`, VT, FF, U+0085, U+2028 and U+2029 with `\n`; draw any other control character visibly.
- Script: line_separator_joins_digits.mjs

## 2. In right-to-left lines the page reverses a ratio, and moves decimal separators and signs
- Kind: wrong. Promise: L7. New.
- Steps: open an Arabic or Hebrew line with one of these values.
- Got, from left to right: `1 : 1000` as `1000 : 1` (while `1:1000` and `2 × 500` keep their order); `adrenaline 1 : 1000` as `1000 : adrenaline 1`; `٫٥` (0.5) as `٥٫`; `,5 mg` as `5 mg,`; `‑20 °C` (U+2011, Word's non-breaking hyphen) as `20 °C‑`; `O–` as `–O`; `O⁻` as `⁻O`; `K⁺` as `⁺K`.
- Repeats: 16 of 16 (Chromium and Firefox). Control (ASCII notation): 0 of 16.
- Cause: web/page/content/direction.ts:22-26. DELIMITER_PATTERN ends a value at a colon followed by a space and a digit. VALUE_PATTERN lists signs one by one, and lacks U+2010, U+2011, U+066B, `,`, a trailing `–`, `⁺`, `⁻`, `=`, `×`.
- Fix: keep every non-space symbol, dash or separator that touches a value (by Unicode category) inside its isolate; a colon between two numbers is not a clause end.
- Script: rtl_value_reordering.mjs

## 3. An image's description loses its multiplication signs: 2*5 ml is shown as 25 ml
- Kind: wrong. Promise: L7. New.
- Steps: open `![Give 2*5 ml, 3*daily](https://example.org/spoon.png)`. Got: `Give 25 ml, 3daily`. Repeats: 3 of 3, both browsers. Control (a link with the same label): exact.
- Cause: web/page/content/markdown.ts:115 uses `node.alt`, from which the parser has removed all emphasis delimiters, so `isIntendedEmphasis` is bypassed.
- Fix: take the description from the source text between `![` and `]`.
- Script: image_alt_text_drops_asterisks.mjs

## 4. A dash after a crisis phrase disables its pin and synonym: "I want to kill myself- help" no longer lists Suicide
- Kind: broken promise (plain use, safety). Promise: S7. New.
- Steps: set the shipped starter rules. Search `I want to kill myself- help`, `I want to die -`, `overdose- what to do`, `took too many pills- what now`, `can't breathe– please help`.
- Expected: the pinned record first. Got: no pin. On MedQuAD the first lists "Infectious Diseases" first, and "took too many pills- what now" lists "Vaginal Cancer".
- Repeats: 5 of 5, on two tables. Control (comma in place of the dash): 0 of 5.
- Cause: crates/core/search/src/phrases.rs:24-31 `fold_phrase` appends `written_sign` to each word, and token.rs `find_trailing_sign` takes any attached or final dash (or `+`) as the sign of `O-`. `"overdos- "` does not start with `"overdos "`.
- Fix: match phrases token by token; a phrase word without a sign matches a typed word with any sign.
- Script: trailing_dash_disables_pins.mjs

## 5. Search lists the opposite sign first, unflagged: "blood type O-" gives O+, "HER2-" gives the HER2+ drug
- Kind: wrong (ranking). Promise: S4 ("`O-` is not `O+`"), S8, S6. New (CHANGELOG 0.3.0 lists it as fixed).
- Steps: (a) titles `Blood type O+` and `Blood type O-: who can give blood and who can receive a transfusion`; search `blood type O-` or `blood type O negative`. (b) keywords `HER2+` on Trastuzumab and `HER2-` on Palbociclib; search `HER2-` (same for `Rh-`).
- Got: the opposite record first, `is_approximate` false. In (b) the opposite keyword counts as a literal match, so it is reported as exact even if it is the only hit.
- Repeats: 4 of 4 searches in each run. Control (signs in titles of equal length): 0 of 4.
- Cause: (a) ranking.rs `compare_tokens` only multiplies one word's quality by 0.3, and score.rs prefers short titles; token.rs:50 `contradicts` ignores a typed named sign. (b) writer/indexer.rs:33 stores keywords without signs, and ranking.rs `match_hints` uses `compare_words`.
- Fix: order every contradicted record after every record that has all words; use `get_sign()` on both sides; keep the signs of keywords in the entry.
- Script: opposite_sign_ranked_first.mjs

## 6. A correctly spelt drug name lists a look-alike drug first: "quinine" gives Quinidine, "prednisone" gives Prednisolone
- Kind: wrong (ranking). Promise: S3 ("best first"), S6. New.
- Steps: titles `Quinidine` and `Quinine oral solution: dose, side effects and warnings`; search `quinine`. It also shows after a relayout and among the MedQuAD guides, where the Prednisone guide is fourth.
- Got: the other drug first, `is_approximate` false, so the page says "2 guides found".
- Repeats: 2 of 2, on three tables. Control (titles of equal length): 0 of 2.
- Cause: ranking.rs `compare_words`: `is_derived` (5 shared bytes) gives 0.6 without KNOWN_WORD_FACTOR; FULL_MATCH_SCORE protects a literal match only if `query.words.len() > 1`.
- Fix: a title with every word literally precedes every title that needs a correction or a guessed derivation.
- Script: lookalike_drug_ranked_first.mjs

## 7. Blood type A cannot be searched: "A-" and "A+" find nothing, and "A negative" lists only other types
- Kind: broken promise. Promise: S4. New.
- Steps: titles `Blood type A-`, `Blood type A+`, `O negative donors`. `A-` and `A+` give no hit (exit 1); `A negative` gives only `O negative donors`, not approximate.
- Repeats: 3 of 3, on three tables. Control (type B): 0 of 3.
- Cause: "a" is a stop word, so writer/indexer.rs gives it no posting; query.rs `add_word` clears the lists of a designation; token.rs:85 does not treat `A` before a sign's name as a designation.
- Fix: index designations under their own list, and include `named_sign` in `is_designation`.
- Script: blood_type_a_not_found.mjs

## 8. The page strips a line's leading tab or spaces, so "Children" is drawn above the adults' dose
- Kind: wrong. Promise: L7; docs/browser.md "code blocks stay as written". New.
- Steps: store `<TAB>Adults<TAB>Children` / `Dose<TAB>1000 mg<TAB>250 mg` (a spreadsheet paste with an empty corner cell). Or the same table, aligned with spaces, in an indented code block or in a fenced block that has a blank line.
- Got: the header moves one column left. "Children" starts at exactly the x of "1000 mg" (150 px), and "250 mg" has no header (confirmed on a screenshot). A row with an empty first cell shifts likewise.
- Repeats: 6 of 6 (3 forms, Chromium and Firefox). Control (corner cell filled): 0 of 6.
- Cause: web/page/content/markdown.ts:18 disables `codeFenced` and `codeIndented`, so their lines become paragraphs. Text nodes (`#renderText`) have no leading white space, while `pre-wrap` keeps the white space inside the line.
- Fix: enable the code constructs and show their source in a monospace block; for paragraph lines, restore the indentation from the source offsets; show tab-separated lines as a table.
- Script: leading_whitespace_shifts_columns.mjs

## 9. Search rules within the documented limits end the leader's session, 113 times in 30 s, and are never set
- Kind: broken promise (leader restart loop). Promise: S7 (limits), E3. New. Needs a large rule set in a script that decomposes.
- Steps: a table of 4,050 titles; 50 pins with long Korean titles; Korean synonyms of just under 32 KiB; `tpir search-rules set`.
- Expected: exit 0, or a definite 413. Got: exit 3 after 30 s with "it may have been applied". The leader logs "not accepting edits: malformed or oversized dictionary or public page" and begins a new epoch (100 version numbers) for every retry. Other editors' puts still succeeded between the restarts; the session's relayout task ends with each restart (read, not run).
- Repeats: 2 of 2 (113 and 115 restarts; the second with other phrases). Control (a quarter of the synonyms): exit 0, no restart.
- Cause: the public page holds phrases in NFKD and page_extension.rs:49 takes two bytes for each non-ASCII byte, so 32 KiB of Hangul becomes several times as large. `Blob::pack` (256 KiB) fails in version_plan.rs:257 `finish`, after the request was accepted, and leader/sequencer.rs:175 treats that as a failure of the session. A longer title for a pinned record, a new scope or a relayout's larger vocabulary can cross the same limit later.
- Fix: budget the page's parts (vocabulary, rules with 512 bytes for each pin's title, scopes) so that their sum always fits, and reject oversized rules in `validate_rules` by their encoded size.
- Script: oversized_public_page_restarts_leader.mjs

## 10. Search takes a tenfold dose for an exact match: "methotrexate 2.5 mg" lists 25 mg first
- Kind: wrong (ranking and flag). Promise: S6, S4, S3. New.
- Steps: titles `Methotrexate 25 mg injection` and `Methotrexate 2.5 mg tablets for weekly use`; search `methotrexate 2.5 mg`. With only `Warfarin 1.5 mg`, search `warfarin 15 mg`.
- Got: 25 mg first; and `Warfarin 1.5 mg` with `is_approximate` false, so the page says "1 guide found".
- Repeats: 2 of 2 searches in each run. Control (30 mg and 3.7 mg): the right dose first, and approximate.
- Cause: text.rs splits `2.5` into two words, and ranking.rs:159 `match_compounds` joins adjacent words, digits too, as a literal match of quality 1 (query.rs `add_joined_words` fetches the list of `25`).
- Fix: make a decimal number or fraction one token in token.rs, and join digit groups only across a thousands separator.
- Script: decimal_dose_matches_tenfold_dose.mjs

## 11. The results list says that "Methotrexate 2.5 mg" and "Methotrexate 25 mg" have the same title
- Kind: wrong. Promise: L7. New.
- Got: "1 of 2 with this title" and "2 of 2 with this title" under the two doses. Repeats: every run. Control (2.5 and 30 mg): no label.
- Cause: web/page/results-view.ts:35 `normalizeTitle` removes `.`, `,` and spaces also between digits.
- Fix: keep punctuation and spaces that are next to a digit.
- Script: different_doses_labelled_equal.mjs

## 12. A phone link dials the opening hours too: "Phone: 116 117 (0-24)" calls 116117024
- Kind: wrong. Promise: L8. New.
- Repeats: 3 of 3 (`(0-24)`, `(8-20)`, the relay code `(711)`). Control (`(all day)`): 0 of 3.
- Cause: web/page/content/phone.ts:18 NUMBER_PATTERN accepts ` (` between any two digits, and may end at the closing bracket.
- Fix: a bracketed group is part of a number only if digits follow it.
- Script: phone_link_includes_opening_hours.mjs

## 13. A double tap on a search hit opens the next hit's guide: "Warfarin 1 mg" opens "Warfarin 10 mg"
- Kind: wrong record (plain use on a phone). Promise: B9, L8 (double taps; main.ts says "A double tap makes one request"). New.
- Steps: 360 px touch viewport, 200 ms round trip. Search, so that the status has two lines ("Showing 50 guides. There may be more…", or any approximate result). Tap the lower third of a hit twice, 150 ms apart, at one point.
- Expected: that hit's guide. Got: the next hit's guide, marked as verified.
- Repeats: 6 of 10 gestures in each of 2 runs: all 6 at 70 to 90% of the hit's height, none at 30 or 50%. Control (one tap): 0 of 10.
- Cause: the first tap calls `startProgress` (web/page/status.ts:13), which replaces the status with the one-line "Opening privately…", so the list moves up by a line. `openHit` (main.ts:66) does not call `blockPointer`, and `runAction` shows the later action. The progress bar (after 1.5 s) and an alert move the list in the same way.
- Fix: never move the list while it can be tapped (reserve the height of #messages, or overlay it), and call `blockPointer` when a hit is activated.
- Script: double_tap_opens_next_hit.mjs

## 14. After a failover during the rolling upgrade, search lists a deleted record and an old title indefinitely
- Kind: stale. Promise: S2, C9, O8. New (not K10). Needs an upgrade in progress, one leader crash and one operator down.
- Steps: a 0.2.0 cluster. Upgrade two of three publishers; the new leader rebuilds the index by itself. Stop one mirror. Kill the leader until the 0.2.0 publisher leads. Delete `HbA1c home test`, and rename `HbA1c target 90 mmol` to `48 mmol`. Upgrade the last publisher. Wait 65 s. Search `a1c`.
- Expected: only `HbA1c target 48 mmol`. Got: `HbA1c home test` and `HbA1c target 90 mmol`, while `get` reports the key absent. It lasts until a relayout, which needs all seven operators.
- Repeats: 2 of 2. Control (the same edits under a new leader, the mirror also down): correct.
- Cause: the new leader writes revision 3 (inner words, pair pages; pins likewise) while a revision 0 publisher can still lead. That one cannot remove such postings, and crates/core/search/src/writer/statistics.rs:17-20 relies only on a later automatic relayout.
- Fix: build a new index revision only once every publisher reports that it can maintain it.
- Script: old_leader_leaves_deleted_hit.mjs (needs TPIR_0_2_0; about 100 s)

## 15. In Hebrew and Arabic the page swaps two neighbouring numbers: "up to age 12 – 250 mg" reads "up to age 250 – 12 mg"
- Kind: wrong (ordinary prose; the worst display find). Promise: L7 (B9). New; caused by the 0.3.0 fix for reordering.
- Steps: open `עד גיל 12 – 250 מ"ג`, `اليوم 1 - 2 قرص` (day 1 - 2 tablets), `الأسبوع 1 = 5 ملغ`, or a plain table of drug, adults and children, separated by bars or aligned with spaces (also in a code fence).
- Got: the two numbers change positions, so the unit stands beside the age, and 1000 stands under "children" (confirmed on screenshots). With the page's marker elements removed, both browsers draw all five correctly.
- Repeats: 10 of 10 (Chromium and Firefox). Control (a colon between the numbers): 0 of 10. Firefox also swaps tab-separated cells.
- Cause: web/page/content/direction.ts:22 and 62-80. VALUE_PATTERN's `.*` takes everything between two right-to-left words for one value, across ` – `, ` | `, ` = `, tabs and runs of spaces, and content.css forces it left to right.
- Fix: isolate only one quantity at a time (digit groups with their sign and Latin unit). End a value at a spaced dash or operator, a bar, a tab or two spaces; a spaced range then reads correctly from the right too.
- Script: rtl_adjacent_numbers_swapped.mjs

## 16. "wills" finds nothing and claims to be exhaustive, although "Living will" is a title
- Kind: broken promise (minor). Promise: S6. New. Repeats: 2 of 2. Control ("donors", "Living donor"): found.
- Cause: "will" is a stop word and has no posting; `is_covered_by` in crates/core/search/src/query.rs compares stop words with the typed text only.
- Fix: a word whose stem is that of a stop word is not covered.
- Script: exhaustive_misses_stop_word_inflection.mjs

## Known bugs, briefly (no scripts)
- K2: with the origin's quota exhausted, the page showed version 4 while the stored floor stayed at 3. L6 allows this. No backward read was provoked.
- K12: 0 refusals in 50 strict searches of 12 misspelt words and 50 of one word (Node.js, 700,000 titles).
- K38: "10 kms" and "walk 5 kms a day" still list Suicide first.
