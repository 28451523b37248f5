# Clients, their traffic and the page, after the last fixes

All finds are on commit 0bfc92d, with default options. Release 0.3.0 was not run unless a find says so.

## F421. After a blank line and a subheading, the adults' dose stands below "Children"
L7. `page/spaced_subheading_shifts_dose.mjs`. This is F363 with the blank line that Markdown usually has before a heading.
After a table with tabs, `⏎## NSAIDs⏎⏎Aspirin<TAB><TAB>4000 mg` is drawn below "Children" at 360 px. A plain subheading does the same.
Cause: `listRowRanges` joins rows across blank lines or across other lines, but not across both, and `findColumns` leaves one row as a
paragraph with tab stops. Fix: draw the tabs of a single row as `⇥`. 4 of 4, in Chromium and Firefox. Control: no blank lines.

## F422. A second, narrower table or a note joins the table before it
L7. `page/short_rows_join_first_table.mjs`. After a table with "Children" and "Adults", `## Daily limit⏎Paracetamol<TAB>4000 mg` stands
below "Children". So do `⏎Maximum a day:<TAB>4000 mg` and F364's own note if the table fits the screen. In a wider table the note still gets
the label "Children" if it starts with a digit, or if the column's doses start with a word ("up to 250 mg").
Cause: `splitAtTabs` accepts rows with fewer cells than the header, and F364's fix changes only the labels. The heading's case probably
returned with the fix of F363. Fix: draw the source with `⇥` unless all rows with a tab have equally many cells.
10 of 10, in both browsers. Control: a space for that tab.

## F423. The last dose of a Latin list is still drawn beside the first drug
L7. `page/rtl_last_dose_after_abbreviation.mjs`. In a right-to-left line, `Warfarin - stop; Aspirin - 100 mg` is drawn
`100 mg - Warfarin - stop; Aspirin`, and `Warfarin tab. 5 mg; Aspirin tab. 100 mg` is drawn `100 mg .Warfarin tab. 5 mg; Aspirin tab`.
Likewise after `max.` or a comma. `5-FU - 500 mg; MTX - 10 mg` is drawn `10 mg - 500 mg; MTX - 5-FU`.
Cause: `joinLatinText` (F362) joins a last dose only after a dash, colon or `=`, only once the list has a number, and only if the list
starts with a letter. 10 of 10, in both browsers. Control: an Arabic comma.

## F424. Titles that differ in meaningful case are labelled as one title
L7, minor. `page/case_variants_labelled_equal.mjs`. "Anti-C antibodies" and "Anti-c antibodies", or "CO poisoning" and "Co poisoning", are
"1 of 2" and "2 of 2 with this title". Cause: `normalizeTitle` (F44) ignores case without a digit. Fix: never ignore case.
Two runs in Chromium. Control: a digit in each title.

## F425. A pasted Chinese paragraph is always refused in Node.js
S1, B5. `clients/long_chinese_term_misses_deadline.py`. With 5,000 generated Chinese titles, 100 synonyms and a pin, a generated term of 330
characters was refused as `decoding_timed_out` in 32 of 32 searches. Terms of 6 and 40 characters between them never were, nor was the
control. The README lists this only for slow devices (K12), but this was a server's core. In probes, Python refused about half of such
terms, and Node.js also refused a Korean one. A natural paragraph of 384 characters passed, so it depends on the words.
Cause (from reading, not profiled): the reference workload of `measure_round_delay` has no inner words, synonyms or pins. The deadline scales
with it, so a faster device gains little.

## Tried without a find
- Privacy: a TCP proxy recorded all seven links. Calls alternated at random between an absent key and a 4 KB record, and between an empty
  term and a long question. Bytes, writes, operators asked and three intervals showed no difference (rank-sum test, |z| at most 2.2 in 224
  comparisons), and nothing was refused. Each case had 60 or 100 calls on a busy host, so it would miss differences of a few milliseconds.
  - No fault: Node.js, Python, the command, and the package in Chromium and Firefox.
  - Two operators down: Rust, Kotlin, Node.js, Python, the command and Chromium.
  - Two operators that flip a bit: the same without Chromium.
- All seven clients for 100 s, with 340 edits and 11 faults that killed, terminated or paused two operators' nodes: 1,504 lookups and 470
  searches, none refused, wrong or backward, and none over 5.2 s stale.
- F222 with inserts and a floor file: the Rust client recovered from pauses of 5 and 15 s, at 250 to 600 lookups a second and round trips of
  500 to 800 ms, when it ran alone. Node.js refused nothing at 100 a second.
- Read only: F361, F390, F43 and F54.

## Leads
- A Rust client that is short of CPU time may never drain its queue. At 500 lookups a second with inserts, 11% to 98% still timed out 30 s
  after a pause of 33 s. It drained without edits, and with a core of its own, so this is no find; it was briefly reported as F426.
  The client of 0.3.0 timed out 2% in one such run. Lookups that leave the queue just before their deadline may waste the work.
- Seen once: the rows `+- | --- | +-` and `--- | --- | ---` are dropped as borders (F365). A second table whose headings start with digits
  ("65+ years") still takes the first table's labels (F364).
- From reading: in JavaScript, a batch behind a late job gets no extension for its preparation, so its time may show that miss.
- Not tried: browsers with liars, several tabs or a long run; the page's own traffic; ping timing; links cut to single operators.
