# Search and the page's drawing, after the fixes of F495, F567 to F569, F571 and F623 to F627

All finds are on commit 4e648df2, with default options. Each showed in at least two runs, and each control passed. Drawing was
checked in Chromium and Firefox. Causes come from reading the code. "Regression" means that the script passes on 685eecdc; for the
page, that commit's TypeScript was bundled with the current WebAssembly. The page of 0.3.0 was not run. A model wrote the titles and texts.

## F701. A hyphen after a word lists the negative guide first
S4. `page/hyphenated_word_selects_negative_status.mjs`. "breastfeeding HIV-infected mothers" lists "HIV-negative mothers" before
"HIV-positive mothers". "Rh-positivo", "HER2-positiver" and "ВИЧ-положительный" list Rh-, HER2- and ВИЧ- first. "HER2-targeted therapy"
and "HIV-test" list a title with "negative" before the literal one, without `is_approximate`.
Cause: `mark_possible_signs` gives every word before a hyphen an `adjacent_sign`. `measure_coverage` counts it as a designation if the
title has that written or named sign, which overrides the score. Only the English "positive", "pos" and "plus" prevent that.
6 of 6. **A regression**; 0.3.0 passes too. Control: a space for the hyphen.

## F702. A hyphen in a Chinese or Thai title selects another guide, as an exact match
S4, S6. `page/hyphen_in_unspaced_title_selects_other_guide.mjs`. "布洛芬 6个月~2岁" (ibuprofen, 6 months to 2 years) lists the doses
for two older groups before the title "6个月-2岁". "白介素6检测" lists interleukin 2 for six-year-olds before "白介素-6检测". Likewise "โควิด-19".
Cause: `ends_range` needs equal units, so the number is a doubtful negative, and `Ambiguous` follows every title that has the number
anywhere. F567's stated cost is only the flag. 3 of 3. **A regression**; 0.3.0 passes too. Control: `~` or a space in the titles.

## F703. A pin with a hyphen after a script without spaces needs that hyphen
S7 (a phrase matches in any punctuation). `page/pin_requires_hyphen_after_unspaced_word.mjs`. The phrases "ติดโควิด-19", "铯-137中毒" and
"ヨウ素-131" miss "ติดโควิด 19", "铯137中毒" and "ヨウ素131". A client of 0.3.0 missed such a pin even as written.
Cause: `fold_phrase` stores a doubtful sign as a required one. 3 of 3. **A regression**; 0.3.0 passes too. Control: a space in the phrases.

## F704. The numeral I at the start of a title is no number
S4. `page/leading_numeral_is_not_found.mjs`. "1型糖尿病" lists "II型糖尿病" before "I型糖尿病…". Likewise "Ⅰ度熱傷" and "I триместр".
The results are approximate. Cause: `follows_name` needs a previous word. 3 of 3, also in 0.3.0. Control: a digit in the titles.

## F705. A synonym drops a stray decimal separator
S4, S7. `page/synonym_drops_stray_decimal_separator.mjs`. "coumadin 2 .5 mg" lists warfarin 0.5 mg first, and "coumadin 0。5 mg" 5 mg.
The results are approximate. Cause: `replace_phrases` writes tokens without their `spaced_number`.
2 of 2, also on 685eecdc. **0.3.0 passes.** Control: "warfarin".

## F706. A negative number in a list is taken for the end of a range
S4, S6. `page/listed_negative_number_is_taken_for_range.mjs`. "血清保存20℃" lists "血清保存4℃、-20℃" first, as exact.
Cause: `ends_range` ignores the list separator before the dash. 2 of 2, also in 0.3.0. Control: the negative number first.

## F707. "O Rh negative" lists O+ first
S4. `page/rh_notation_selects_opposite_group.mjs`. So does "O Rh-VE", and "AB-" lists "AB RhD positive" first. The results are approximate.
Cause: the sign belongs to the token "Rh", and not to the group, so the shorter title wins. 3 of 3, also in 0.3.0.
Control: each title's own notation.

## F708. A Hebrew preposition selects a negative number
S4, S6. `page/hebrew_prefix_selects_negative_number.mjs`. "ב-25 מעלות" (at 25 degrees) lists the guide for -25 as exact, before the title
that has "ב-25" as typed. The documents say that a typed dash prefers the sign, but this hyphen is ordinary Hebrew spelling.
Cause: that of F701, for numbers. 1 of 1. **A regression**; 0.3.0 passes too. Control: a space for the hyphen.

## F709. A second, narrower table has its doses below other headings
L7. `page/narrower_second_table_shifts_doses.mjs`. After a table of four columns, a space-aligned table of three with digits in its headings
is drawn as proportional text, even inside a code fence. The 500 mg for "6-12 y" stands below "1-5 y".
Cause: `mayHideEmptyColumn` turns the block into Markdown, and `collapseGaps` shrinks only its wide gaps.
8 of 8. **A regression.** Control: no first table.

## F710. The symbols of a right-to-left row's empty cell follow the dose
L7. `page/rtl_gap_symbols_follow_dose.mjs`. A detached row "aspirin, tab, tab, 500 mg" reads "aspirin 500 mg ⇥ ⇥", so the adults' dose
is in the children's position. Cause: `isolateValues` puts the `value-start` marker at the end of the previous text node, inside `.gap`.
The gap's `::after` content is then inside the left-to-right isolate. 4 of 4. `.gap` is new in 23e8f098. Control: a word before the dose.

## F711. Cells that spaces separate swap their columns in a right-to-left row
L7. `page/rtl_spaced_cells_swap_columns.mjs`. After a table "drug, children, adults", the detached row "aspirin, N/A, 500 mg" is drawn with
500 mg second and N/A third. Cause: two spaces no longer end Latin text, and a phrase with one number does not wrap.
4 of 4. **A regression.** Control: a Hebrew word for N/A.

## F712. Two drugs with one dose swap their sentences in a right-to-left line
L7. `page/rtl_name_after_dose_swaps_sentences.mjs`. "For children: Acamol 250 mg. Aspirin is forbidden" has Aspirin beside "for children",
and Acamol beside "forbidden". Likewise "morning Humalog 10 units, Lantus evening", and (seen once) "children q8h / q6h adults".
Cause: `joinLatinText` joins across a sentence's end, and `listLatinPhraseBreaks` needs two numbers.
6 of 6, also on 685eecdc. Control: a right-to-left word before the second drug.

## F713. A link dials the trunk prefix 8, or several short numbers
L8. `page/phone_link_keeps_other_trunk_prefix.mjs`. "+7 (8) 495 123-45-67" dials +784951234567, and "15-18-112" dials 1518112. Minor.
Cause: `mayHaveTrunkPrefix` knows only zero, and `mayBeSeveralNumbers` only two groups of three.
6 of 6, also on 685eecdc. Control: no prefix, and one number.

## F714. A new client misses "-VE" in an index of 0.3.0
S4, S7, during the upgrade. `page/new_client_misses_capital_ve_of_old_index.mjs`. "RH-VE bleeding" misses the pin with that phrase, and
"A-VE" does not find "Mother A-VE". Minor. Cause: clients always split with revision `u8::MAX`, as in F274. 2 of 2. Control: the client of 0.3.0.

## Tried without a find
- The scripts of F567 to F569, F571 and F623 to F627 pass. That of F495 refused 0, 1 and 1 of 32 terms of 2, 170 and 700 words, on a busy host.
- The limit on ranking: 497 terms on 1,793 and 9,808 titles, mostly from MedQuAD, with long sentences and misspelt subjects. No expected
  hit that the previous client listed was lost.
- Latin lists and pairs of doses in Hebrew, Arabic, Persian and Urdu (`0.45% NaCl`, `5-FU`, `3TC`, puffs, tsp, %, ½), also in JSON and emphasis.
- `AB-VE`, `AB(-VE)` and `AB –Ve`; Mobitz I, NYHA IV and "Ожог I степени"; zeros after +81, 0091, +972 and +966.
- `faults/random_faults.py 2601 75`: 21 faults, 853 edits, 1,092 lookups and 196 searches, with no violation.

## Leads
- Seen once: "。5 mg" and "·5 mg" are exact for 5 mg. "アムロジピン 10" lists 2.5 mg before "錠5・10mg", which the previous client listed first.
  The pin "ติดโควิด 19" misses "ติดโควิด19", also in 0.3.0.
- From reading: "+39 (0)6 …" loses a zero that Italy dials.
- Not tried: the relayout from revision 4 to 5 under edits, and line breaks in the list of hits.
