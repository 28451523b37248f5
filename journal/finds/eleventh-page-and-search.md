# Search and the page's drawing, after the fixes of F701 to F714

All finds are on commit d2bde52c, with default options. Each showed in two runs, and each control passed. Drawing was checked in
Chromium and Firefox. Causes come from reading the code. "Regression" means that the script passes on 685eecdc. For the older pages,
`web/page` of 685eecdc and of 0.3.0 was bundled with the current client package. A model wrote the titles and texts, and chose each
competing title to expose the rule.

## F741. A typed dash lists a combination drug before the exact title
S4. `page/typed_dash_selects_combination_drug.mjs`. "paracetamol - 500 mg" lists "Paracetamol and codeine - 500 mg" before
"Paracetamol 500 mg", without `is_approximate`. "ibuprofen dose - 6 years" prefers "3 months - 6 years". Likewise "布洛芬-200mg".
Cause: `measure_coverage` counts an `adjacent_sign` on both sides as a designation, which overrides the bonus of an exact title.
3 of 3. **A regression**; 0.3.0 passes too. Control: no dash in the term.

## F742. A dash between spaces lists the negative guide first
S4. `page/spaced_dash_selects_negative_status.mjs`. "HIV - what to do if positive" lists "HIV negative with a positive partner" before
"HIV positive: what to do next", without `is_approximate`. Cause: `grade_signs` compares the `adjacent_sign` of any word with the
title's named sign, even if the term names that sign. 2 of 2. **A regression**; 0.3.0 passes too. Control: a colon.

## F743. The article before "rhesus negative" is blood group A
S4, S6. `page/article_before_rh_is_blood_group.mjs`. "I am a rhesus negative mother" lists the guide for group A first. The title
"Transfusion for a Rh negative patient" is exact for "A-", and the Spanish "Rh+ o Rh-" for "O-", before the guides for those groups.
Cause: `precedes_rh` takes any "a" or "o", also in lower case beside capitals.
3 of 3. **A regression**; 0.3.0 fails only the Spanish case. Control: "the" and "y".

## F744. A vaccine schedule that starts with zero loses to another schedule
S4, S6. `page/schedule_after_zero_selects_other_guide.mjs`. "rabies vaccine day 3" lists "before travel: 3 doses, days 0, 7, 21" as exact,
before "after a bite: days 0, 3, 7, 14". Likewise "0-1-6 months" for the title "0, 1, 6 months".
Cause: the number after "0, " has `may_be_decimals`, and so is only `Approximate` for the same number, below every title that has it
elsewhere. 3 of 3. **A regression**; 0.3.0 passes too. Control: a semicolon after the zero.

## F745. The end of a Chinese range of temperatures is negative
S4, S6. `page/celsius_range_is_taken_for_negative.mjs`. "胰岛素保存2-8摄氏度" (insulin at 2 to 8 degrees) lists the guide for 25 degrees
and 2 to 8 weeks as exact, before "2摄氏度-8摄氏度". Cause: `ends_range` needs a unit of one token, and 摄氏度 has three.
2 of 2. **A regression**; 0.3.0 passes too. Control: `~` in the title.

## F746. "A-" lists "A(II) Rh+" first
S4. `page/numbered_blood_group_selects_opposite_rh.mjs`. This is the usual Russian notation. The results are approximate.
Cause: `precedes_rh` needs Rh directly after the letter. 2 of 2, also on 685eecdc and in 0.3.0. Control: no numeral.

## F747. A detached row in a code fence has its dose below another heading
L7. `page/fenced_row_keeps_tab_stops.mjs`. At a width of 800 px, the adults' 600 mg of aspirin stands below "Children", without `⇥`.
Cause: the table becomes a grid, `splitDetachedRows` rejects the row, and `collapseGaps` skips `.code`. `findColumns` no longer takes a
single row. 4 of 4. **A regression**; 0.3.0 passes too. Control: no fence.

## F748. A second table's detached row gets the first table's letters
L7. `page/detached_row_takes_other_table_letters.mjs`. The narrower second table has the letters E to G, and its later row A to D.
The adults' daily limit is in column B, which is "Child". It needs the row's cells to overlap the first table's headings in the source.
Cause: `findDetachedRows` keeps `tableStart` after `splitNarrowerRows`. 2 of 2. **New**: the older pages have no letters, and 685eecdc
left such a row unaligned (F568). Control: no first table.

## F749. A right-to-left dose joins the drug of the previous sentence
L7. `page/rtl_dose_joins_previous_sentence.mjs`. "Do not give the child Ibuprofen. 250 mg of paracetamol suffice" in Arabic has a line
"Ibuprofen. 250", and the unit starts the next line. Likewise in Hebrew and Persian. The order is the stored one, but the grouping is wrong.
"Panadol: 500 ملغ" and "B12, 1000 ميكروغرام" are also cut between number and unit (seen once).
Cause: `startsPhrase` needs a number in the previous value, and one name now suffices to join a run.
6 of 6. **A regression**; 0.3.0 passes too. Control: a word before the number.

## F750. A link dials a trunk prefix without brackets, or other short numbers
L8. `page/phone_link_joins_other_short_numbers.mjs`. "+7 8 800 200-01-22", "15-17-18-112" and "112-1813" are dialled whole. Minor.
Cause: the patterns of F713 need brackets, or at most three groups of three digits.
6 of 6, also on 685eecdc and in 0.3.0. Control: one number without a prefix.

## F751. A cell that ends with a dot still swaps columns in a right-to-left row
L7. `page/rtl_abbreviated_cell_swaps_columns.mjs`. F711 remains for "N.A." and two spaces: both cells move to a line of their own, with
500 mg on the right. Minor. Cause: two spaces after punctuation do not end Latin text.
2 of 2. **A regression**; 0.3.0 passes too. Control: "N/A".

## F752. A negative score is exact for the positive one
S4, S6. `page/negative_score_is_exact_for_positive.mjs`. "骨密度T值2.5" and "骨密度T值+2.5" list the T-score -2.5 first, as exact.
"身長 +2SD" lists "身長−2SD", which has U+2212, before "身長+2SD以上". Cause: since F702, F567 is fixed only before degrees, and
`grade_signs` ignores a title's `adjacent_sign`. 3 of 3, also on 685eecdc and in 0.3.0. Control: a space before the minus.

## Tried without a find
- The scripts of F701, F702, F706 and F708 to F714 pass.
- Other cases of F703 (碘-125, 钴-60), F704 and F571 (Ⅴ因子, Ⅹ因子, Mobitz I), F705 (digoxin), F625 (`B RH-VE`), F707 (`B Rh(D) negative`)
  and F626 (`،5 mg`).
- The limit on ranking: 200 long terms in English, Russian, Hindi and Chinese, many with synonyms, on two generated drug catalogues.
  No expected first hit of the previous client was lost. It was not measured how many terms reached the limit.
- Whole-cluster upgrades from 0.3.0 and 685eecdc, with 144 deletions during and after the automatic relayout, of records with the new
  notations in titles and keywords. None of 312 searches by new and 0.3.0 clients listed a deleted record.

## Leads
- Seen once: "900-202-010", "13-11-14", "+353 (1) 809 2166" and "+61 (2) 9374 4000" lost their links to the fix of F713, and
  docs/browser.md does not say so. After a tabbed table "Adults, Children", the line "Adults, daily limit:, tab, 4000 mg" has the dose in
  column B. "after penicillin I have a rash" lists penicillin G before "Penicillin V rash", unlike 685eecdc.
- Not tried: line breaks in the list of hits, a rolling upgrade to revision 5, and faults under load.
