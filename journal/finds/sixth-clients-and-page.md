# Clients and the page's drawing, after their newest fixes

All finds are on commit b2e31e2, with default options and seven honest operators. Each of the page's showed in a probe in Chromium,
and then in its script in Chromium and Firefox, and each control passed. For the page, "0.3.0" is this page built with
`web/page/content` of 338c9c1.

## F361. A Rust client with a shared floor deadlocks until its lookups time out
B5, C13, L2. `clients/rust_overtaken_lookups_deadlock.py`. A regression from the fixes of F225 and F227 together.
- Steps: two processes share a floor file, at 8 edits a second and a round trip of 100 or 200 ms. One starts 20 lookups a second, the
  other 2,000 or 5,000 together. After 10 s the edits and the first process stop. The second returns nothing for 20 s more, and then
  1,069 to 2,529 lookups are `timed_out`.
- Cause (from reading): after `PersistFloor`, `run_planner` awaits a driver permit before its next poll, so a `Repeating` lookup still
  holds one of the 16 backlog permits. All 1,024 driver permits belong to `Overtaken` lookups, which wait for those 16.
- Fix: release the backlog permit before waiting for a driver permit.
- Showed in 4 of 7 runs, and in 2 of 3 with the script's defaults (use `attempts = 3`). The third had 39 timeouts without the silence:
  see the first lead. It did not show in one run without link delay.
- Controls: the client of 0.3.0 refused nothing in 3 of 3 runs, one for each setting. `--control` (separate floors) passed, but ran only
  once, with 2,000 lookups at 100 ms.

## F362. The last dose is drawn before the first drug in a right-to-left line
L7. `page/rtl_last_dose_precedes_first_drug.mjs`. `Warfarin - 5 mg, Vitamin B6 - 100 mg` is drawn `100 mg - Warfarin - 5 mg, Vitamin B6`.
Likewise with `Aspirin (Bayer) - 100 mg`, `Aspirin: 75 - 100 mg` and `TSH = 2.5, T4 = 12`. `Ca - 9.5 mg/dL, Mg - 2 mg/dL` is drawn
`2 mg/dL - 9.5 mg/dL, Mg - Ca`. Cause: the fix of F263, `joinLatinText`, joins one last value, and only after a name that ends with a
letter. It takes `Mg` and `U` for units. 10 of 10. Control: an Arabic comma. New since 0.3.0, which misorders only the case with colons.

## F363. A heading inside a table moves the later doses to another column
L7. `page/subheading_shifts_doses.mjs`. After `## NSAIDs`, the adults' dose in `Aspirin<TAB><TAB>300 mg` stands below "Children" at
360 px. So do rows that spaces align. Cause: since the fix of F264, `listRowRanges` ends a table at a heading. One later row is then a
paragraph with tab stops, and several are a table without their empty column. 4 of 4. Control: the same line without `## `.
0.3.0 also draws these doses before "Adults".

## F364. A note or a second table takes the first table's headings
L7. `page/note_takes_column_heading.mjs`. At 360 px, `•<TAB>Max 4000 mg a day` directly after a table is drawn "Children Max 4000 mg a
day". A second table directly below, with the headings "Adults" and "Over 65", is drawn "Children 4000 mg". Causes: `ITEM_ROW_PATTERN`
(the fix of F276) makes any such list item a row, and `isOnlyHeader` (F264) takes a row with a digit for data. 4 of 4. Control: a space
after the bullet, and "Elderly". New since 0.3.0.

## F365. A row of signs is dropped
L7. `page/row_of_signs_is_dropped.mjs`. `+++ | --- | +++` is not drawn at all. It takes a row without a letter or digit. Cause:
`RULE_PATTERN` takes it for a border, as it did at 26cb810. 2 of 2. Control: `-` for `---`. New since 0.3.0.

## F366. A phone link dials an italic label's star, or two numbers as one
L8. `page/phone_link_has_wrong_star_or_two_numbers.mjs`. `*Phone: *1-800-222-1222` dials `*18002221222`. `Tel: 112 113` dials 112113 and
`Call 988 741741.` dials 988741741, which was an earlier report's lead. Causes: `hasDoubtfulStar` (F275) accepts any star after a space,
and `parseNumber` joins any groups of up to 11 digits. 6 of 6. Control: the space outside the emphasis, and "or".
The star is new since 0.3.0, which also joins the numbers.

## Tried without a find
- Two Node.js processes with one floor, for 40 s: 8 edits a second, a burst of 300, a busy application thread, and two scan servers at a
  time killed or paused. 2,226 lookups and 80 searches, none refused. No lookup had a wrong value, or a lower version within or across
  the processes.
- The same with a burst of 1,000 at a 400 ms round trip and no fault: no refusal. 0.3.0 timed out 381.
- Two Rust processes with one floor at 200 ms, each at a steady 150 and 400 lookups a second: no refusal, and latency near that of 0.3.0.
- Read only: the order of results (F221), shared floor updates (F227), both stall monitors, the semaphore (F330), and whether the new
  retry rules depend on the key.

## Leads
- Seen once: the limit of 16 overtaken lookups (F225) outlasts the contention. With `LOOKUP_COUNT=1000 ROUND_TRIP_MS=500`, F361's script
  timed out 189 of 1,000 without a deadlock, 20 s after the edits and the other process had stopped. 0.3.0 finished in 4.8 s.
  `try_release` does not ask whether the floor is still contended.
- Seen once: `_Phone:_*6742*` links 6742. `5 mg - Warfarin, 100 mg - Aspirin` in Hebrew is drawn `Warfarin, 100 mg - Aspirin - 5 mg`.
- From reading: `IndexedDbFloorStore` does not share updates as the other two stores now do. `Overtaken` and `Waiting` lookups count the
  same permits, so 16 released from `Waiting` hold back every overtaken one.
- Not tried: measurements of request timing or size against keys, load or several tabs in browsers, F223, F224, F331, Python and Kotlin.
