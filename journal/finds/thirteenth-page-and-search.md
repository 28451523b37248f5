# Search and the page's drawing, after the fixes of F741 to F752

All finds are on commit 6fda334, with default options. Each search script showed its bug in two runs, each drawing script in Chromium
and Firefox, and each control passed. Causes come from reading the code. "Regression" means that the script passes on afa598e. For the
older pages, `web/page` of afa598e and of 0.3.0 was bundled with the current client package. A model wrote the titles and texts, and
chose each competing title to expose the rule. No wrong first hit is flagged `is_approximate`, except the Persian one of F891.

## Worse than afa598e and 0.3.0

### F884. The decrease of a dose lists its increase first
S4, S6. `page/dose_decrease_selects_increase.mjs`. "warfarin -1 mg" lists "Warfarin change: +1 mg" before "Warfarin change: -1 mg".
Likewise "insulin -2 IU". Plausible wherever guides adjust doses. 2 of 2. Control: "ml" and "units".
Cause: `split_tokens` erases a minus before `DOSE_UNITS`. Suggested fix: let that minus match an unsigned dose, but still contradict a plus.

### F886. A decision tree in a code fence is turned inside out
L7. `page/fenced_tree_loses_nesting.mjs`. After any table, branches that are indented by nine more spaces than their parent are drawn left
of it. "Fever? Yes -> Under 3 months? No -> Paracetamol" reads as "Fever? No -> Paracetamol". Aligning a branch with its question gives
such a step. Seen once: the pointer below a syringe's scale and the lines of a fraction also move. Control: no table.
Cause: `collapseGaps` now handles `.code`. Suggested fix: keep a fence's indentation unless the table is in that fence, or collapse it
to a width that keeps the order of the levels.

### F887. A right-to-left line puts a drug beside the next drug's dose
L7. `page/rtl_first_dose_leaves_its_drug.mjs`. "1 amp. Adrenaline, 2 amp. Atropine" after a Hebrew word has a line "Adrenaline, 2 amp.
Atropine". Likewise "2 tabs. Panadol, 1 tab. Aspirin" in Arabic. The order is the stored one, but the grouping is wrong. Plausible in
prescriptions. 4 of 4. Control: no dots. Cause: `listLatinRuns` ends a run without a name at the dot of an abbreviation, but joins the
same shape later in the run. Suggested fix: if the first dose is cut off, wrap at each later clause too.

### F888. Rows after narrower rows have the adults' dose below "Children"
L7. `page/rows_after_narrower_rows_shift_doses.mjs`. A table, two narrower rows and two more rows of the table: the last become a grid of
their own, without letters or symbols. It needs an empty cell in their first row. Control: no narrower rows.
Cause: `findDetachedRows` clears `startLines`, and `splitCompleteRows` takes the first row for a header of two columns.
Suggested fix: while the reference table is in doubt, show rows of data with gap symbols.

### F890. The hyphen after Ct值, ALT值 or CAT评分 is a minus
S4, S7. `page/name_ending_in_t_has_negative_value.mjs`. "Ct值35" lists "Ct值30 隔离35天" before "Ct值-35", and "ALT值1000" misses the pin
"ALT值-1000". This is F702 and F703 again, for rarer titles. 3 of 3. Control: a colon.
Cause: `is_signed_quantity` compares only a suffix with "t值". Suggested fix: require that no Latin letter precedes it.

### F889. A new client misses a pin of 0.3.0 with a negative dose
S7. `page/new_client_misses_pin_with_negative_dose.mjs`. "-5 mg taper" and "insulin (-2 IU)" find nothing until the publisher is
upgraded. Seen once: clients of 0.3.0 then miss them, and also "T值-2.5" and "身長-2SD". Rare. 2 of 2. Control: the old client.
Cause: `find_pins` reads the old tokens only for " -". Suggested fix: do so for every dash.

## Worse than afa598e; 0.3.0 fails too

### F881. "HIV + mother" lists the guide for HIV negative mothers first
S4, S6. `page/spaced_plus_selects_negative_status.mjs`. Likewise "covid + isolation" and "GBS + labour", whenever the negative title is
shorter. Likely. 3 of 3. Control: no space before the plus.
Cause: the fix of F742 removed the rule of `grade_signs` for the plus as well as for the dash. Suggested fix: restore it for the plus.

### F882. "Positive" anywhere in the term cancels a spaced minus
S4, S6. `page/positive_word_cancels_spaced_minus.mjs`. "Rh - mother with Rh positive baby" lists "Rh positive mother and baby" first, and
"ER positive HER2 - tumour" the HER2 positive one. Likely, since these subjects have both signs. 2 of 2. Control: no space.
Cause: `has_positive_word`. Suggested fix: ignore a "positive" that directly follows another blood group or receptor.

### F883. Blood group A is dropped as an article
S4, S6. `page/blood_group_a_is_taken_for_article.mjs`. "Is A Rh negative rare", "a rh negative pregnancy" and "A Rh negative mother" list
group B or O first. Likely, as phones capitalise the first word. 3 of 3. Control: "type A".
Cause: `resolve_blood_groups` takes a capital in the previous word for title case, and the doubtful "a" then counts for nothing.
Suggested fix: rank a title that names another group below one with group A or with no group.

### F885. A spaced minus lists the positive value first
S4, S6. `page/spaced_minus_selects_positive_value.mjs`. "glasses - 6 diopters" lists +6, and "T-score - 2.5" lists "T-score of 2.5" before
"T-score of -2.5", although docs/client.md says that such a dash selects a negative temperature or score. So do "grados" and, seen once,
"градусов", "ºC", "Z-score: -2", RASS and base excess. Plausible. 3 of 3. Control: no space after the minus.
Cause: `is_signed_quantity` is a short list. Suggested fix: accept any title with a written minus that is no dose or age.

### F891. An ascending list matches its numbers in any order
S4, S6. `page/ascending_list_selects_other_schedule.mjs`. "insulin 4/6/8 units" lists "Insulin 8-6-4 units" before the typed schedule.
"۲/۴/۶" no longer finds "2/4/6" first, which 0.3.0 does. Seen once: the section "1.2.3" and the date "1.2.25" lose likewise. Occasional.
2 of 2. Control: lists that do not ascend. Cause: `separate_number_lists` forgets the order, and takes only ASCII digits.
Suggested fix: accept all digits, and prefer a title that has the same sequence.

### F893. An index of afa598e keeps a deleted record and loses pins
S2, S7. It has no script and no entry in the table, because afa598e is no release. Start a cluster of afa598e with the title "A Rh型+2度"
and the pin "2/4/6 months", restart it with this build, and delete the record. "A+" still lists it, and the pin no longer matches its own
phrase. 2 of 2 runs. Control: a cluster that this build created. An upgrade from 0.3.0 has neither fault.
Retitled records and keywords stay likewise, but only for contrived text: "A Rh", and then a word without spaces before a plus and a score
or a temperature. The pins are plausible: "rabies 0,3,7", "5/10/20 mg" and "2摄氏度-8摄氏度" were lost too.
Cause: `mark_possible_signs` and `fold_phrase` give other results under the same index revision. Suggested fix: raise the revision.

## Older

### F892. A detached row with an empty first cell stands below the first heading
L7. `page/row_with_one_leading_tab_shifts_dose.mjs`. In a tabbed table of two columns, the adults' dose is below "Children", without `⇥`.
Also on afa598e and in 0.3.0. Rare. Control: the row stays in its table. Cause: `EMPTY_CELLS_PATTERN` and `MIN_INDENTATION_WIDTH` need
two tabs. Suggested fix: draw the symbol for one leading tab after such a table.

## The test of F701 is weaker than before
`only_a_spaced_dash_after_a_word_selects_the_negative_title` keeps the assertion for "HIV-infected partner", but that assertion no longer
detects F701's cause. A sign is now worth 1% of the score, and the longer negative title loses anyway.

| Build | The test | "HIV-infected partner" on the two equal titles |
|---|---|---|
| afa598e, with an attached hyphen as `adjacent_sign` | Fails | Not run |
| 6fda334, with the same change | Passes, as do the other 26 tests of its file | Lists "HIV- partner advice" first |
| 6fda334 | Not run | Lists "HIV+ partner advice" first |

Add `("HIV-infected partner", titles[0], true)` for the equal titles. The removed assertion, "HIV - partner" on unequal titles, now fails
on the real programs, as the entry of F742 admits. That entry does not mention the plus (F881).

## Tried without a find
- An upgrade from 0.3.0, with 40 deletions and 40 new titles of records that had 20 of the changed notations in titles or keywords. None of
  58 searches by old and new clients listed a stale entry. Whether the automatic relayout had already run was not recorded.
- 84 terms on three builds, and 97 guides on three pages. "0, 5" still selects 0.5 in a dose. No detached dose got a wrong letter.

## Leads
- Seen once: "+36 (6) 80 201 199" has a link again, and "+39 (0)6 305 4343" and "1122-115-1166" have one on all three pages; their targets
  were not read. "+998 88 123 45 67" lost its link. The title "Alprazolam 0, 5" is exact for "alprazolam 5". "B12 - 20 °C" counts as a range.
  In a right-to-left line, "Metformin: 1 - 0 - 2" is now drawn from the right, and "Warfarin - 5 mg, Aspirin - 100 ملغ" wraps before its unit.
- As on afa598e, opening hours that happen to fit the offsets of an earlier table get its letters A and B.
- Not tried: large tables, in which a split list no longer fetches its whole term; synonyms with the new rules; faults under load.
