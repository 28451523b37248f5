# Search and the page's drawing, after the fixes of F881 to F891

All finds are on commit ce1b961, with default options. Each script showed its bug in two runs, the drawing scripts in Chromium and
Firefox, and each control passed. Each also ran once on 2aea6a1 and on 0.3.0. For the older pages, their `web/page` was bundled with
the current client package. Causes come from reading the code, and the likelihoods are judgements. A model wrote the titles and texts,
and chose each competing title to expose the rule. No wrong first hit of a script is flagged `is_approximate`.

## Worse than 2aea6a1 and 0.3.0

### F971. Three typed numbers list a longer or special schedule first
S4. `page/number_list_prefers_longer_schedule.mjs`. "vaccines 2, 4, 6 months" lists "Vaccines for premature babies at 2, 4, 6, 12 months"
before "Vaccines at 2, 4 and 6 months". "hepatitis B 0 1 2 months" lists the double dose for dialysis, and "rabies 0,3,7" the schedule
for immunosuppression. Seen once: with "y" in Spanish, through a synonym, and for a combination drug. 3 of 3. Control: no "and".
Likely: editors write "and" before the last number, so the rule misses the typed schedule and selects one that extends it.
**Worse than F891**, which needed a title with the same numbers in another order.
Cause: `is_title_list` adds to `designation_count`, which overrides the score, and needs adjacent tokens.
Suggested fix: demote only a title that has the numbers in another order, comparing the numbers without the words between them.

### F972. A spaced dash lists the decrease of a dose, or the end of a range, first
S4, and docs/client.md ("no dose or age"). `page/spaced_dash_selects_dose_decrease.mjs`. "insulin - 10 units" lists "Insulin correction
-10 units after a hypo" before "Insulin: 10 units at bedtime". Likewise "tablets" and "años". 3 of 3. Control: no dash.
Seen once: "puffs", "yrs" and "mmol"; "blood sugar - 7 mmol" lists "4 -7 mmol/l: normal" before "7 mmol/l: diabetes"; and
"diabetes type - 2" and "covid - 19 vaccine" put a title with a stray space before the exact one. This is F741 again.
Plausible: it needs a typed dash, and a title with a space only before its dash. **Somewhat worse than F885**: a typed dash is more often
punctuation than a minus, and doses are affected. Cause: `split_tokens` makes every negative number a signed quantity, except with
a known unit or five English time words. Suggested fix: list the signed quantities (add diopters, base excess and "score of"), and let
other dashes only break a tie.

### F974. An indented line in a fence puts the adults' dose below "Children"
L7. `page/indented_note_restores_tab_stops.mjs`. A table, then a fence with the row `Aspirin⇥⇥⇥⇥600 mg` and an indented note: the row loses
its gap symbols, and the dose starts at 392 px, with "Children" at 336 and "Adults" at 545. 0.3.0 drew it below "Adults". This is F747 again.
Seen once: a row or a dose that is itself indented by four spaces, and, inside the table's own fence, a list that is indented by two spaces or
a children's and an adults' dose on lines of their own. Occasional. Control: no indentation.
**About as bad as F886**: the layout is probably rarer than a decision tree, but the result is a wrong dose.
Cause: `isDiagram` skips the whole block, and `isNested` counts any two indentations. Suggested fix: decide for each line. Always mark a
gap inside a row, and an indentation before a bare quantity.

### F973. A plus that means "and" demotes the fitting title
S4. `page/plus_conjunction_demotes_title.mjs`. "warfarin + aspirin" lists a guide on valve surgery before "Warfarin- aspirin interaction",
and "alcohol + pregnancy" a mouthwash before "Alcohol: negative effects in pregnancy". Occasional. 2 of 2. Control: "and".
**Less bad than F881**, which gave the opposite status. Cause: the new arm of `grade_signs` accepts any sign of the title's word, including
a trailing dash and a "negative" in the next clause. Suggested fix: take no `named_sign` across a clause, and apply the arm only if
another hit has the plus.

### F979. "A Rh negative" with a real article demotes a title that names another group
S4. `page/article_before_rh_demotes_other_groups.mjs`. "transfusion for a Rh negative child" lists a guide on sickle cell disease before
"Transfusion for an Rh negative child: use O negative". Seen once: "a rh negative mother" lists "Rh positive mother with an Rh negative baby"
before "Rh negative mother (O-, B-, AB-)", as 0.3.0 does. Occasional. 1 of 1. Control: "an". **Less bad than F883.**
Cause: `changes_blood_group`. Suggested fix: exempt a title with an Rh sign that follows no group.

### F978. A repeated receptor or group makes a complete match approximate
S6. `page/repeated_receptor_is_approximate.mjs`. "HER2 - treatment if HER2 positive" is flagged `is_approximate`. Seen once: Rh, ER and type O.
The negative title came before the positive one in only one of ten cases, in a table with other HER2 titles. Occasional.
Control: a colon. **Less bad than F882.** Cause: `has_own_sign` ignores the "positive" of the same word.
Suggested fix: ignore only the "positive" of another word, or of a word with another noun.

## Worse than 2aea6a1; 0.3.0 fails too

### F975. A right-to-left drug's dose moves before the next sentence's drug
L7. `page/rtl_dose_joins_next_sentence.mjs`. "Morphine 5 mg. Paracetamol 1000 mg Oral", with the first name in Arabic, is drawn as
"Morphine" and then a line "5 mg. Paracetamol 1000 mg Oral". Likewise "insulin 10 units. Lantus 20 units. Humalog 5 units", where each dose then
precedes the next insulin, exactly as a list with doses first is drawn. 6 of 6. Control: a semicolon. The script passes on 0.3.0, which
does not wrap, but that page also draws the dose beside the Latin drug and far from its own.
Plausible: any capitalised word or further sentence after the next dose triggers it. **About as bad as F887**, and worse after "mg" or
"units", where the dot usually ends a sentence. Cause: `DOSE_BEFORE_NAME_PATTERN` takes "Oral", "Take" or the next drug for a name.
Suggested fix: join only after a known abbreviation (amp, tab, cap), or if a colon precedes the first dose.

### F980. A score after an acronym loses its minus
S4, S6. `page/score_after_acronym_loses_minus.mjs`. "BMIz值-2" lists "BMIz值2" first, and "DXAT值2.5" lists "DXAT值-2.5". Rare. 2 of 2.
Control: a space. **Less bad than F890**, because it is rarer. Cause: `is_signed_quantity` rejects every Latin letter before the scale.
Suggested fix: reject it only before "t", and not after DXA or BMD.

## Incomplete fixes: as on 2aea6a1, and worse than 0.3.0

### F976. F887 remains for other second items
L7. `page/rtl_first_dose_leaves_mixed_list.mjs`. "1 amp. Adrenaline, 500 ml saline" after a Hebrew word has a line "Adrenaline, 500 ml saline".
Likewise "40 mmol KCl" and "0.02 mg/kg Atropine". As likely as F887. 6 of 6. Control: no dot.
Cause: `DOSE_BEFORE_NAME_PATTERN` needs a dot or a capitalised name, and no slash. Suggested fix: as for F975.

### F977. F888 remains if a long name shifts one later row
L7. `page/unaligned_rows_after_narrower_rows_shift_doses.mjs`. With "Ibuprofen syrup" in the last row, the rows are again a grid of their
own, and the adults' dose is nearest to "Children". Rare. Control: a name that fits. Cause: `splitAmbiguousRows` needs the table's offsets.
Suggested fix: show gap symbols for any rows of data while the table is in doubt.

## Tried without a find
- Panics: 369 random terms of signs, lists and digits in five notations, on 300 such titles. None panicked or was refused.
- Ranking time: 10 terms of up to 117 KB, on 370 titles of 510 bytes with numbers or blood groups, three times on each of three builds. Each
  process took 70 to 164 ms, with no difference between the builds and no refusal. Three terms had no hit.
- 12 pins and 8 synonyms, with 37 terms, three clients and publishers of 0.3.0 and of this build. Against 0.3.0's client, only F971 was new.
- 70 terms on three builds, and 44 guides on three pages.

## Leads
Each was seen once.
- On all three builds, the opposite sign is first for "Rh - mother with positive baby", "Rh - mother with Rh D positive baby", "GBS +mother",
  "marevan - 1 mg", "sintrom minus 1 mg", "rhesus - mother" and a spaced plus after a synonym. "-1 mg" lists a shorter title with "1 mg" first.
- "codeine 30mg plus paracetamol" now contradicts "Codeine -30mg with paracetamol", and lists 15mg first, flagged as approximate.
- A client of 0.3.0 misses the pin "تطعيم ٢،٤،٦" of a new publisher.
- In the fence of a table with spaces, the last branch of a tree becomes a row with letters, as on 2aea6a1.
- Not tried: large tables, narrow screens, and faults under load.
