# Search and the page's drawing, after their fixes

All finds take plain use and default options. Scripts are in `page/`. Each showed its bug in at least two runs on a new cluster (the
page's in both Chromium and Firefox), and each control exited with 0. For search, "0.3.0" is the released program. For the page it is
this page built with `web/page/content` of 338c9c1, which served only for that comparison.

## F261. An Arabic comma between digits reverses the number
L7. `rtl_arabic_comma_reverses_number.mjs`. In an Arabic or Persian line, `2،5` mg is drawn `5،2`, and `۵۰،۰۰۰` is drawn `۰۰۰،۵۰`.
Cause: `DELIMITER_PATTERN` in values.ts has U+060C without a condition. 8 of 8. Control: an ASCII comma. New since 0.3.0.

## F262. An unlinked phone number's groups are reversed in a right-to-left line
L7. `rtl_phone_groups_are_reversed.mjs`. `800 4673` is drawn `4673 800`, `13 11 14` is drawn `14 11 13`, and `1 700 50 70 60` is drawn
`60 70 50 1 700`. The same number reads from the left if it is linked or starts with 0, so a reader cannot know the order.
Cause: `isValueBoundary` splits whatever `PHONE_NUMBER_PATTERN` does not know. 10 of 10. Control: hyphens. New since 0.3.0.

## F263. A dose is joined to the next drug in a right-to-left line
L7. `rtl_dose_joins_next_drug.mjs`. `Warfarin - 5 mg, Aspirin - 100 mg` is drawn `100 mg - 5 mg, Aspirin - Warfarin`; likewise with `:`
and `=`. Cause: those end a value, but a comma before a Latin word does not. 6 of 6. Control: an Arabic comma between the drugs.
0.3.0 has the colon's case only.

## F264. A second table takes the first one's headings
L7. `second_table_takes_first_headings.mjs`. Two tab-separated tables with only a `## heading` line between them become one. At 360 px
the adults' maximum is drawn "Children 4000 mg". Cause: `listRowRanges` takes every line from a paragraph's first row to its last, and
`renderFields` labels them all from the first. 2 of 2. Control: a blank line. New since 0.3.0.

## F265. "IV" is the dose 4 mg
S6, and the order in docs/client.md. `intravenous_matches_four_mg.mjs`. "ondansetron 4 mg" lists "Ondansetron 8 mg IV" first, and
"morphine 4 mg" lists "Morphine 10 mg IV", neither approximate. Cause: `has_same_number` ignores the typed unit, and `changes_meaning`
compares only texts. 3 of 3. Control: "intravenous". Also in 0.3.0.

## F266. Grouped thousands select another dose
S3, S4. `grouped_thousands_select_other_dose.mjs`. "fragmine 2 500 UI" lists 12 500 UI first if the titles have a no-break space, which
looks the same. "3500" lists "4 500" before "3 500", and "1000" lists "10.000" before "1.000". The results are flagged approximate.
Cause: `find_infix` gives each notation one reading, and `match_compounds` no longer joins digits. 3 of 3. Control: the title's
separator. New since 0.3.0.

## F267. Punctuation changes a title's number
S6. `punctuation_changes_title_number.mjs`. In "5%，50毫升" and "5%，500毫升" both volumes are 0.5, so 500 ml is listed first for 50 ml, not
approximate. "(Zoloft)-25 mg" is minus 25, so "sertraline 25 mg" lists 100 mg first. Cause: `split_unsigned_tokens` and
`find_leading_sign` take nearly any preceding symbol for the start of a value. "0.5%-1%" and Tamil "கோவிட்-19" (after a virama) are
falsely approximate too. 2 of 2. Control: spaces. New since 0.3.0.

## F268. The Spanish decimal 2'5 is 25
S6. `apostrophe_decimal_matches_tenfold_dose.mjs`. "metotrexato 2'5 mg" lists only "Metotrexato 25 mg", not approximate, and
"prednisona 25 mg" lists "Prednisona 2'5 mg" first. Cause: `visit_word_spans` drops an apostrophe between digits. 3 of 3. Control: a
comma. Also in 0.3.0, which listed the right dose second for the first term.

## F269. "A" and "I" are ignored except after 13 English words
S3, S6. `designation_without_label_is_ignored.mjs`. "haemophilia A treatment" lists haemophilia B first, "vitamina A dosis" vitamina D,
and "diabetes tipo I" tipo II, none approximate. Cause: `LABEL_WORDS`; a single capital is no designation. 3 of 3. Control: "C" and
"III". Also in 0.3.0.

## F270. A code without its dot finds nothing
S4 (joined words). `undotted_code_not_found.mjs`. "E119" finds no "E11.9", and is exhaustive. Cause: the code is now one token, so
`match_compounds` does not apply. 3 of 3. Control: the dot. New since 0.3.0.

## F271. A synonym inside a Thai or Korean word replaces the whole word
S6, S7. `synonym_replaces_whole_unspaced_word.mjs`. "ความดันตก" (low blood pressure) lists "ความดันโลหิตสูง" (high) first, although it has
its own, longer phrase. "어린이타이레놀" (children's Tylenol) lists the general guide before the title with that word. Cause:
`replace_phrases` discards the text around a match inside a token, the rest earns the exact title's bonus, and "longest" counts
tokens. 3 of 3. Control: no synonyms. New since 0.3.0.

## F272. A synonym drops the term's percent sign
S6, S7. `synonym_drops_percent_sign.mjs`. "xylocaine 2%" lists "Lidocaine 1% 2 ml" first, not approximate. Cause: `replace_phrases`
writes each token's text and sign, but not `%`. 2 of 2. Control: the meaning is typed. Also in 0.3.0.

## F273. A number before punctuation disables a pin
S7. `number_before_punctuation_disables_pin.mjs`. "failed year 12. kms", "dumped at 16, kms" and "call 988/911" miss the pins of "kms"
and "988". The starter rules miss "i'm 15. kms" too. Cause: `Token::unit` ignores what separates the two words, and `find_infix` joins
the numbers. 3 of 3. Control: a word for the other number. New since 0.3.0.

## F274. A new client misses pins with numbers in an index of 0.3.0
S7. `new_client_misses_pin_of_old_index.mjs`. "24/7 crisis line", "180/120" and "fever 40.5" list nothing. Cause: the stored phrase has
two words where the client has one token. CHANGELOG.md names only old clients on the new index. 3 of 3. Control: the old client.

## F275. A phone link takes a star from a bold label
L8. `phone_link_takes_star_of_emphasis.mjs`. `**電話：**119` dials `*119`, and `**Phone:**1-800-222-1222` dials `*18002221222`. Cause:
Markdown does not close emphasis between punctuation and a digit, and `NUMBER_PATTERN` takes the last asterisk. 6 of 6. Control: the
colon outside the emphasis. New since 0.3.0.

## F276. Rows that are detached from their table stand under another heading
L7. `detached_rows_shift_doses.mjs`. After a blank line, aligned rows with an empty middle cell become a separate table of two columns:
the adults' aspirin is below "Children". A last row `-<TAB>5 mg` becomes a list item below "Morning". Causes: `listRowRanges` joins only
single rows across a blank line, and `ITEM_PREFIX_PATTERN` removes the row's only tab. 4 of 4. Control: no blank line, and "none". 0.3.0
draws no table for either, so the script cannot judge it.

## F277. A minus sign before a Chinese or Korean word is lost
S4, S6. `sign_before_unspaced_word_is_lost.mjs`. "O-型血" lists "O+型血" first, and "RH-형 수혈" lists "RH+형 수혈", neither approximate.
"ER-HER2+" likewise listed ER+ first, once. Cause: `find_trailing_sign` takes a dash before a letter of any script for a hyphen. 2 of 2.
Control: a space after the sign. Also in 0.3.0.

## F278. The unit rules miss concentrations, other scripts and attached micrograms
S3, S6. `unit_mismatch_selects_other_strength.mjs`. "morphine 10 mg/ml" lists "10 mg/5 ml" first, and "варфарин 2 мг" lists "1 мг 2 раза",
neither approximate. Both hits do have every typed word, so the documented order is kept to the letter. "fentanyl 50mcg" lists "50 mg"
before "50 µg", flagged approximate. Causes: a unit has no denominator, `UNITS` is Latin, and `match_compounds` does not equate `mcg` and
`µg`. 3 of 3. Control: "mg/1 ml", "mg" and "50 mcg". Also in 0.3.0.

## Tried without a find
- A rolling upgrade of the publishers from 0.3.0 on 60,000 titles, with old and new leaders, a killed leader, the automatic rebuild, and
  puts and deletes (signed, decimal and late keywords) in each phase: no deleted or missing hit, with old and new clients.
- About 870 searches of MedQuAD (topics, typos, beginnings, no punctuation): the new client lost nothing that the old one had in its top five.
- 13 new records in MedQuAD were found at once, and were gone after their deletion. 578 random titles of digits, signs and scripts:
  no crash, and each was found by its own text.
- Six terms of 4 to 4,000 bytes, 20 times each, in the command and Node.js: one `decoding_timed_out`, for a pasted paragraph (K12). Node.js's
  median times were within 7 ms of each other; the command's ran from 71 to 102 ms. The machine was very busy, and no traffic was captured.

## Leads
- Seen once: "Call 988 741741" and "Tel: 112 113" dial both numbers as one, and "Tel: 0815-1545" dials the hours. On a phone, a table
  without headings or digits labels methotrexate's cells with paracetamol's. "10 -15" in Arabic is drawn "-15 10".
- Seen once: "HPV 16/18" and "Trisomy 13,18,21" are approximate for one of their numbers. "1-1/2 tablets" lists "1/2 tablet" before
  "1½". The keyword "non-Hodgkin" is an exact match for "hodgkin". "blood O - donor" lists O+ first.
- Not tried: the size and timing of search requests on the wire; double taps (F43), equal titles (F44), rules at their limits (F54),
  credentials' shares (F137); a value cut off at the edge of an `.aligned` block; tables of over 800,000 titles; load with paused or cut-off nodes.
