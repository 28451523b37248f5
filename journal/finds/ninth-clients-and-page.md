# Clients, search and the page, after the fixes of K13, K18 and F561 to F573

All finds are on commit 685eecdc, with default options. Causes come from reading the code. Every control of a find passed.
Release 0.3.0 was not run unless a find says so.

## F621. A reader that knows of a rotation returns a record that the retired key signed
C7, O12, L3. `servers/former_root_key_undoes_known_rotation.py`. The owner rotates the root key, and rotates and retires the signing key.
`tpir get`, with its original `client.toml`, stores that document (serial 4). Five lying operators then serve a document of the former root
key (serial 2), and versions of the retired signing key. The other two are down. The reader prints "Take 500 mg" instead of "Take 5 mg",
and exits with 0.
Cause: the fix of K13. Once four operators hold a conflicting root key, `replace_chain` restarts from the configuration, and so forgets
every stored rotation and retirement. The threat model limits rival chains to clients that have not heard of the rotation, and lets all
seven operators lie. In a deployment from 0.1.0, the old signing key is also the former root key.
6 of 6 lookups in two runs. **A regression: the reader of 0.3.0 refuses.** Control: no rival document.

## F622. A process that reaches four operators blocks a healthy one that shares its floor
B5. `clients/partly_connected_process_blocks_shared_floor.py`. As F573, but only three operators' packets are dropped. The healthy Node.js
process had medians of 24 and 23 s and a maximum of 77 s, and 6 and 7 of its 330 operations timed out.
Cause: `Floor::record_reply` counts any one operator's head, so operations that cannot end keep exporting their reservations.
2 of 2. Controls: separate floors, and all seven dropped; both had no refusal and a median under 0.1 s.

## F623. A Latin list that starts with a digit is split in a right-to-left line
L7. `page/rtl_list_after_numbered_name_is_split.mjs`. `5% Dextrose - 500 ml, Insulin - 10 units` is drawn as
`10 units - 500 ml, Insulin - 5% Dextrose`. Likewise after `0.9% NaCl` and `6MP`, where 50 mg then stands beside MTX.
Cause: since the fix of F561, `startsWithName` is false for the first value, and for each later one, such as `500 ml, Insulin`.
The previous code joined these runs, so this is probably a regression. 6 of 6, in Chromium and Firefox. Control: `Dextrose 5%`.

## F624. Two doses still swap their groups in a right-to-left line
L7. `page/rtl_doses_without_comma_swap_groups.mjs`. "children 5 ml / 10 ml for adults" is drawn as `[for adults] 5 ml / 10 ml [children]`.
Likewise `5 cc 10 cc`, `5 mg PO 10 mg PO` and `5 cc,10 cc`.
Cause: `isValueBoundary` needs a listed unit, or punctuation and a space. A spaced slash can also be a concentration.
8 of 8, in both browsers. Control: a comma and a space.

## F625. "B-VE" lists B+ first
S4 (case is ignored). `page/capital_ve_selects_opposite_group.mjs`. So does "B-Ve". "platelets O -VE" lists the title "O +VE" before
"O -VE", without `is_approximate`. Cause: `find_trailing_sign` strips only a lower-case `ve`.
3 of 4 terms, also in 0.3.0. Control: lower case.

## F626. A leading separator still selects another dose, as an exact match
S4, S6. `page/leading_separator_selects_other_dose.mjs`. The term `،5 mg` lists 5 mg before 0.5 mg. The term "0.5 mg" lists the title
"2 .5 mg" first. Cause: the rule for `.5` lacks U+060C, and a title's `.5` stays a whole 0.5 although it has a `spaced_number`.
2 of 2; 1 of 2 in 0.3.0. Control: an ASCII comma, and the space after the dot.

## F627. A link still dials a trunk prefix
L8. `page/phone_link_keeps_attached_trunk_prefix.mjs`. `(+86)010-12345678`, `+ 49 (030) 19240` and `+44-0-20-7946-0000` dial the zero.
Cause: the pattern of F570 needs a separator before the zero, a digit after it, and no space after the plus.
6 of 6, in both browsers. Control: no zero.

## F628. Two terms of F494 miss their subject in another large table
S4. `page/large_table_misses_subject.mjs`. Among one million titles of five words drawn from the guides' text, none of the 50 hits for
"backpain" or "kidney sto" has "back pain" or "kidney stones" in its title. The documented recall is below 100%, so this is minor.
Probable cause: the three lookups go to completions or to one truncated list, and none to the pair of words.
2 of 2 terms, also in 0.3.0. Control: the full words, whose first hits have them.

## Tried without a find
- Privacy: proxies recorded all seven links of Rust, the command, Python, Kotlin, Node.js, and the page in Chromium and Firefox. Calls
  alternated at random between an absent key and a 4 KB record, and between a short and a long term. The cases were no fault, two operators
  that flip a bit, and one that resets beside one that is late, with edits and (except for the page) a second process on the floor.
  Bytes, writes, destinations and three intervals showed no difference: rank-sum |z| at most 2.7 in 294 comparisons, with 100 calls a
  case, and 50 for the page. The two largest did not recur with 500 and 1,200 calls. The host was busy, so small delays would be missed.
- All those clients but Firefox for 150 s on shared floors, with restarts, 839 edits, nine root rotations, and 18 rounds in which two
  operators lied, stalled, reset, or had a node paused or killed: 1,515 operations, none refused, wrong or backward.
- 122,264 generated terms against the search library: no panic, and always four valid keys.
- The scripts of K13, F43, F247, F425, F561, F564 to F566, F570, F572 and F573 pass. That of F425 still had 4, 3 and 5 of 16 long terms
  refused, and no short one, on busy cores.

## Leads
- K18's script at 120 lookups a second refused 694, 865 and 180 lookups in three of five runs, and its control none in four. It ran on
  three contended cores instead of six idle ones, so repeat it. At the default rate the control failed too.
- Seed 101 (F390) failed there with 544 refusals, of which the three printed were timeouts, and a late generator. It had no control.
- From reading: honest operators that missed a rotation may adopt a rival chain, and count towards F621's four.
- From reading: a stored rival chain with a lower serial is imported first at every restart, and hides the owner's stored one.
  Native transports keep a rival's revocations after they have left it.
- Seen once: "B - donor" lists the title "B + donor" first, as exact. "type 2" no longer lists "type 1،2" first. "1/2.500" lists 1:250
  before 1:2500. In a right-to-left line, the last dose of "Warfarin 5 mg, Aspirin tab. 100 mg" precedes "Warfarin" if a Hebrew word follows.
- Not tried: several tabs, ping timing, machine suspend, and F621 in other clients, which share the code.
