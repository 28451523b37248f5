# Clients, search and the page, after the fixes of K8, F471 and F421 to F494

All finds are on commit dd9158f. Causes come from reading the code. Release 0.3.0 was not run unless a find says so. Every control passed.
The client scripts use the fixture's `Reader`, which accepts late results; all other options are defaults. They request 8.3 edits a second.

## F561. In a right-to-left line, the adults' dose is drawn beside "children"
L7. `page/rtl_doses_swap_groups.mjs`. Hebrew, Arabic or Persian "children 5 cc, 10 cc for adults" is drawn as
`[for adults] 5 cc, 10 cc [children]`, so each dose touches the other group. Likewise `5 mg PO; 10 mg PO`, `5 mg IV. 10 mg IV` and `drops`.
Cause: since the fix of F423, `joinLatinText` joins any run with two words outside `LATIN_UNITS`, also one that starts with a number.
The previous code joined only runs that start with a letter, so this is probably a regression.
10 of 10, in Chromium and Firefox. Control: the unit `ml`.

## F562. Two processes that share a floor on a slow disk time out
B5. `clients/slow_shared_floor_times_out_lookups.py`. With an fsync of 400 ms and 10 lookups a second each, Node.js refused 212 of 1,800
and 31 of 1,200, and Python 168 of 1,800. The median was 12 to 18 s.
Probable cause: the fix of F471 keeps a version within one client. The processes keep different ones and wait for each other.
Control: separate floors with the same fsync, no refusal and a median of 0.3 s.

## F563. With searches, a slow disk still makes one client collapse
B5. `clients/slow_floor_disk_with_searches.py`. With an fsync of 400 ms, 10 lookups and 5 searches a second, Node.js refused 761 of 1,800 in
120 s, and Python 360. A search took up to 83 s. A run of 60 s had a median of 21 s and no refusal yet.
Cause: `may_keep_version` requires `pin.is_none()`, so searches take every version, and each needs its own update of the floor.
Control: 30 lookups a second with the same fsync, no refusal and a median of 0.4 s.

## F564. "B -ve" lists B+ first
S4. `page/spaced_sign_selects_opposite_group.mjs`. Also, "rh negative" lists the title "Rh +ve" before "Rh -ve", and "platelets A - donor"
lists A+ first without `is_approximate`. Cause: `find_trailing_sign` accepts `ve` only after an attached sign. An "a" with a
`detached_sign` remains a stop word. 4 of 4, also in 0.3.0. Control: no space.

## F565. An Arabic comma in a decimal selects another dose
S4, S6. `page/arabic_comma_selects_other_dose.mjs`. The term `٢،٥` lists 5 mg first, and the title `0،5` is the first and an exact hit for 5 mg.
Cause: `find_infix` lacks U+060C, which the page treats as a decimal separator. 3 of 3; 1 of 3 in 0.3.0. Control: U+066B.

## F566. "warfarin 2 .5 mg" lists 0.5 mg first
S4. `page/space_before_decimal_selects_other_dose.mjs`. "heparin 25 ,000 units" lists 25 units. The results are marked approximate.
Cause: ".5" becomes "0.5" and takes the separator before `spaced_number` (F491) is computed. 3 of 3; none in 0.3.0.
Control: the space after the separator.

## F567. A minus sign directly after Chinese or Japanese text is dropped
S4, S6. `page/minus_after_unspaced_word_is_dropped.mjs`. `疫苗保存-70度` lists `疫苗保存70度` first, as exact. So does U+2212, or a sign after `、`.
Cause: `can_start_number` accepts these scripts only before a quotation mark (F444). 3 of 3. In 0.3.0 even the control fails.
Control: a space before the sign.

## F568. A detached row still puts the adults' dose below "Children"
L7. `page/detached_row_keeps_tab_stops.mjs`. At 360 px: a row that is aligned with spaces, after a subheading and a sentence; a row whose
first cells are empty, after a blank line; a row with tabs after a Markdown table.
Cause: `isDetachedRow` (F421) needs an inner tab and an earlier block of columns. 6 of 6, in both browsers. Control: the row in its table.

## F569. A Latin list is still split at two spaces or a slash
L7. `page/rtl_latin_list_is_split.mjs`. In a right-to-left line, `Amlodipine - 5 mg/Valsartan - 160 mg` is drawn
`160 mg - 5 mg/Valsartan - Amlodipine`. With two spaces after each colon, digoxin's dose precedes "Atenolol".
Cause: `QUANTITY_PATTERN` takes `/Valsartan` as a unit, and two spaces end a run. 4 of 4, in both browsers. Control: one space, a semicolon.

## F570. A link dials a trunk prefix or an asterisk
L8. `page/phone_link_keeps_trunk_prefix.mjs`. `+49 (030) 19240` dials +4903019240. F366's asterisk is still dialled if the emphasis began over
40 characters earlier. Cause: only a literal `(0)` is removed, and `hasOpenEmphasis` sees only `MAX_LABEL_LENGTH` characters.
6 of 6, in both browsers. Control: no zero beside the area code in brackets, and a short emphasis.

## F571. "mps 1" lists MPS II before MPS I
S4. `page/single_letter_numeral_is_not_found.mjs`. Likewise "glycogenosis 5". In a larger table the right title was absent. The results are
marked approximate. Cause: I, V and X are numerals only after a label. 2 of 3 terms, also in 0.3.0. Control: the label "type".

## F572. "adrenaline 1/10000" lists 1:1000 before 1:10,000
S4. `page/dilution_notation_selects_other_strength.mjs`. So do "1 in 10000" and U+2236. The results are marked approximate.
Cause: the ratio is one token, which no other notation matches, so the shorter title wins. 3 of 3; none in 0.3.0. Control: a colon.

## F573. A disconnected process blocks a healthy one that shares its floor
B5. `clients/disconnected_process_blocks_shared_floor.py`. One Node.js process has a round trip of 600 ms, and then its packets are dropped
for 60 s. The other reaches all seven operators, but its median lookup takes 22 to 30 s, and a search up to 68 s.
It refused 4, 3 and 0 of 330 operations in three runs. The script counts only refusals, so it needs `attempts = 3`.
Cause: an operation that gets no reply keeps renewing and exporting its reservation (K8, F332). The other's results wait until their
deadline, and those that are then overtaken time out. Control: separate floors with the same fault, a median of 0.04 s and no refusal.

## Tried without a find
- K8: its script passes in Node.js and with the commands. No result was out of order, within 0.3 s, in any run with a shared floor.
- F471 with one process and lookups alone: no refusal of 3,600.
- F332's exchange at 15 to 17 operations a second: no refusal beside a round trip of 600 ms, nor with pauses of 7 s on a fast link.
  A peer with a round trip of 0.6 or 2 s raises the fast process's median to 3 or 4 s. The large burst was not run.
- F424 with "Anti-E" and "Anti-e", in both browsers. F443 with 1:100,000 in six notations. F444 with other marks. F492 with II and IV.
- Read only: F494.

## Leads
- A process on a slow link that was paused three times for 7 s made a healthy one time out 7 of 400 lookups, in one of two runs on busy cores.
- F493: a key with a tab and a key with the six characters `\u0009` are printed alike.
- F422: a short row "Maximum: 4000 mg" still stands below "Children" in a Markdown table, or in one that is aligned with spaces.
- F366: `Tel: 112-113` dials 112113, and `Tel: 061 112 1003` dials all three.
- In a table of four titles, "adrenaline 0.3 mg" finds nothing, although two titles have "Adrenaline". Among 2,000 titles it does.
- "HIV - partner" lists HIV+ first, and "freezer - 20" lists 20, both as exact. "0。5 mg" lists 5 mg.
- Not tried: several tabs on one floor, a browser on a slow disk, `read_at_one_version`, a shared floor beside liars or release 0.3.0.
