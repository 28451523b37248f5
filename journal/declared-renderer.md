# One renderer of declared formats

## Problem

The page guessed what a record's text meant. An ordinary call-out was drawn as "> 8 tablets in 24 hours", and a bullet as "- 25 °C". F886, F892, F894,
F895, F976 and F977 were open, and F895 and F976 needed opposite rules for text of the same shape. `web/page/content` had 1,545 lines of TypeScript.

## Libraries

Measured in Node.js 20 on a shared host. Sizes are minified bundles after Brotli. Times are for 64 KiB, with a limit of 3 s.

| | marked 18.4 | markdown-it 15.3 | micromark 4.0 |
|---|--:|--:|--:|
| Size with tables, strikethrough and footnotes | 28.5 KB | 39.0 KB | 17.7 KB |
| Failed CommonMark 0.31.2 examples, of 652 | 4 | 0 | 0 |
| Ordinary prose and lists | 152 ms | 134 ms | 2,726 ms |
| Nested lists, nested quotes | stack overflow | 29 ms, 6 ms | > 3 s |
| Nested emphasis | > 3 s | 80 ms | > 3 s |
| Nested brackets | 51 ms | 69 ms | > 3 s |
| Unclosed comments | 47 ms | 44 ms | > 3 s |
| A table of 8,192 columns | > 3 s | 326 ms | > 3 s |

markdown-it is the only one that is both conformant and bounded. micromark, which the page shipped before, is now the reference of the differential test.
Its size excludes the table of character references, which its browser build takes from the DOM. `entities.ts` does the same for markdown-it, and that alone
takes the renderer from 62.7 KB to 48.3 KB. DOMPurify is 12.6 KB; parse5, with which I would have had to write the allow-list myself, is 36.9 KB.

| Brotli | Before | Now |
|---|--:|--:|
| `main.js`, which the first request waits for | 53.6 KB | 17.7 KB |
| `renderer.js`, which only the drawing of a guide waits for | | 48.3 KB |
| `style.css` | 1.7 KB | 2.0 KB |

The total grew by 12.7 KB, or 64 ms at 1.6 Mbit/s. Every visit requests `renderer.js` when `main.js` starts.

Drawing with layout in Chromium, one run at a load average of over 100 on 32 cores: the 1.7 KB sample guide 55 ms, and 64 KiB of it 301 ms; 64 KiB of Arabic
Markdown 271 ms, of HTML 171 ms, of prose 65 ms, and of aligned rows 835 ms. The worst inputs of 64 KiB were a row of 32,768 cells (7.9 s), a table of
8,000 columns (4.9 s) and 16,384 numbers with two readings (2.5 s). Only an editor can store those, and requests run in workers.

A dry run of `import` took 773 ms for 2,000 Arabic guides (8.1 MB) and 235 ms for 2,000 English ones (7.2 MB), once each. The check of reading order thus costs about
0.27 ms for each right-to-left record of 4 KB, or 9 minutes for 2M by extrapolation. Other records cost one scan.

## Decisions

- **Two readings go on separate lines, whatever the punctuation.** F895 (`5 mg. Paracetamol 1000 mg`) and F976 (`1 amp. Adrenaline, 500 ml saline`) cannot
  be told apart by characters. A break at every separator is right for both, because top to bottom is the stored order. It is ugly, so the tools name the line.
- **The grammar is one JSON file of regular expressions.** It needs lookahead for groups of exactly three digits, so Rust uses fancy-regex. The four conditions
  that combine the patterns are in both languages, and `web/test/grammar-vectors.json` tests both. Rust has no table of scripts, so for a declared language it
  takes the direction of most blocks. That affects only warnings.
- **A row keeps its surplus cells.** GFM drops them, which would silently lose "never more". This is a fourth departure from the standard.
- **A JSON string is text.** The sample clinic's `**No appointment**` therefore keeps its asterisks. Nothing declares a string's format.
- **White space in text chooses only the font and the wrapping.** 557 of the 2,173 MedQuAD answers have several lines and a run of spaces, nearly all before
  a dash or after a sentence, so "any gap means columns" would have made them scroll. With those two gaps excluded, none of the 2,173 gets a fixed width, and
  each has exactly its stored characters.
- **A tab after a tab has two readings**: an empty field, or padding. Rows are aligned only by a reading that fits all of them.

## Wrong guesses

- I first drew every text with consecutive tabs at an editor's stops. That put a morning dose of F166 below "Evening".
- I first broke lines with a line feed in generated content, as the earlier page did. Firefox then drew `1 Panadol 222-1222` as `21 Panadol 222-122`. The
  glyph test found it and a screenshot confirmed it. Breaks are now `br` elements.
- I expected the grammar alone to pass the earlier test of neighbours. It did not: a phrase that runs against its line still put a dose beside the far label.
  `line-breaks.ts` keeps that rule, without word lists. Chromium also restarts the order at a tab.
- The differential test found three faults of mine: a table in a list repeated its last heading, `~~~5 ml~~` was struck through, and `//host` became a link.
- 1,500 seeds also showed three differences in malformed input, where micromark departs from the specification or GFM is silent: blank lines at the end of an
  unclosed fence, `**` before a tilde, and a URL inside a broken link. The generator or the outline now excludes each. So does the spacing of a list in a quote.
  1,000 seeds then passed in both browsers, and CI runs 300.

## What an independent test found

A model that had not written the renderer found wrong doses and lost text in nine kinds. Four were regressions from 2dfb180. Each new test failed in both browsers
before its fix.

| Finding | Cause | Rule now |
|---|---|---|
| `1`, U+200F, `-2` was drawn `-21`, and Word's runs `2` and `50` were drawn `502` | The grammar ran on the stored characters, and each mark or `dir` element ended a run | `split-values.ts` first finds the pieces in the visible text, and removes each mark, pair of controls or `dir` attribute with an end inside one |
| A styled `10⁹` became `109`, and Symbol's `µg` became `mg` | Styles and unknown elements were dropped without a trace | `dropped-styles.ts` converts four styles, and marks any other change inside a number or unit with U+FFFD |
| A card had another column's label | The grid counted hidden cells, and any row of `th` cells replaced or extended the header | One header, at the top. If any later row could be a heading, the table scrolls |
| A warning between two rules vanished | Only the first line of front matter was checked | Every line must fit a YAML mapping with lower-case keys |
| `<title>` in a sentence took the rest of the guide | HTML's parser reads it as raw text | In Markdown it is text. In both formats a marker follows the record, and a notice appears if the parser swallows it |
| Rows with single tabs were aligned by field (F364, F422) | I had checked only for consecutive tabs, and had dropped the vectors that showed it | Fields need equally many tabs in every row. The vectors are back |
| Columns of no-break spaces had a proportional font | Only U+0020 was a gap | Every space separator is |
| The label `mrem` became `Mrem` | A list of units exempted some labels from capitals | No letter changes its case |
| An HTML guide's heading showed `&lt;5` | Only the index decoded titles | `decodeTitle` |

- **A mark beside a space still separates.** It is the only way to say that `12 250` is two numbers. A dash that touches a number is then its sign, as it is in a
  left-to-right line: `12 &rlm;-250` is 12 and -250.
- **The record's own style sheet is read**, because Google Docs and Word put superscripts in classes. The browser parses it into a constructed sheet that no document
  adopts, so it requests nothing. Conditional rules are left out, so that a rule for print hides nothing.
- **What CSS hides becomes a notice.** Showing it turned `5` into `50`. Hiding it would silently lose the panels that the author's site opens by script.
- **Equal classes do not prove that two runs are one number**: `<span class=box>1</span><span class=box>5</span>` may be two boxes. Touching digits are marked
  unless the record declares the style, and that style has no box property.
- **No YAML library.** js-yaml 5.7 is 13.3 KB after Brotli, and would not decide the case: `Adults: 500 mg` is valid YAML. Metadata with a capital key is now shown, which loses nothing.
- **The tests for a second heading row can only withhold labels.** They guess, but a wrong guess costs scrolling, and not a dose.

`renderer.js` grew from 48.4 KB to 52.0 KB after Brotli. In Chromium, once each at a load average of 90, 64 KiB took 569 ms before and 551 ms after for Markdown,
156 and 185 ms for HTML, and 186 and 216 ms for Word's styled runs. Extreme inputs, which only an editor can store, became slower: 5,000 split ranges in one paragraph from 1.5 s to
4.2 s, and 64 KiB of numbers inside 400 nested styled spans from 0.1 s to 4.1 s (in Firefox from 2.7 s to 12 s). Comparing styles as strings for each character took twice that.

## Three cases that look like correct input

K50, K51 and K52 have the same characters as correct records, so no test of the text can find them. In each, the page stopped making the claim that could be wrong.

| Case | Options | Choice and its cost |
|---|---|---|
| K50: a class of an absent sheet strikes out a value | Refuse the record at import, which the edit API would bypass. Frame only elements with digits, which misses a hidden "not". Frame every element whose class the record does not name | The last. A feed with classes has frames and a notice until its owner adds the rules, or `[class]{}` |
| K51: a second heading row without markup | Keep cards for `thead` and Markdown, where the bug would remain. Split the table by columns, which loses a row's title if that has two cells. Keep the table | The last, which deleted `table.ts`. A wide table scrolls where it had cards, and a partly visible cell is blurred so that `1000` cannot read as `100` |
| K52: a note with the tabs of a table | Stops every eight columns, which brings back F166. Unaligned tabs on one line, which brings back F892. Align only where those stops already do, and otherwise give each field a line | The last. Cells pasted from a spreadsheet usually lose their columns. A short note that every editor shows below a heading is still shown there |

Three tests of cards became those of `page-tables.test.ts`. The generated guides and layouts now accept a table that scrolls below a notice, and tab-separated rows that are stacked.

## The earlier reproductions

I ran 24 scripts of the page's drawing bugs, as of commit 2dfb180, on the new page. 20 found no bug, among them those of F38, F40, F41, F42, F886, F892, F895, F976
and F977. Those of F747 and F894 need the earlier elements, and failed their set-up. F39's wants `1 : 1000` on one line, which the new rule gives up; its six other values pass.
F568's found a real fault: a single line with tabs counted as aligned with itself. Such a line now shows its tabs and is not aligned, as before. A row in another
notation than its table can still happen to stand below any heading, as it does in the source.

## Replaced tests

All files are in `web/test`. The layout, values and neighbours tests now draw with the package's renderer instead of a cluster.

| Earlier test | Now |
|---|---|
| layout: follows the source in generated lines, titles and tables | Same title, 72 seeds instead of 36. Markdown tables are GFM or fenced. Rows with unpadded bars are no columns, ragged tabs moved to "shows every tab", and `1 : #` to the vectors |
| layout: keeps every cell visible and in its column on a phone | layout: keeps every cell in its column on a phone, and visible unless a notice says to scroll. **Weaker in one respect:** fixed-width rows may scroll, since text may not become a table |
| layout: keeps neighbouring values of a right-to-left line in reading order | Same title, on 92 vectors instead of 39, as text and as Markdown. It also counts the line breaks |
| layout: draws a generated value whole, whatever words surround it | Same title and generator. A separator at a line break must end its line |
| layout: shows the order of digit groups that may be two numbers with an arrow | The vectors `12 250` (one number, by the rule for groups of three), `12 25` and `800 4673` (separate lines). There is no arrow |
| layout: keeps each generated dose under its heading beside a column without one | Same title and generator |
| layout: is a table only if the source has one reading; gives no row the headings of an earlier table | text: has every stored character, and no table, list or link; has each character of its rows at its stored column; has each dose below its heading |
| layout: shows the tabs of rows whose columns are in doubt | text: shows every tab, and aligns none, if its tabs have two readings. It has all the earlier vectors |
| layout: keeps generated prose with stray white space readable on a phone | Same title, and text: wraps its prose and the last cell of a row. **Weaker in one respect:** two lines with gaps may scroll below a notice |
| layout: links a generated phone number exactly or not at all; actions: dial exactly the stored number, or nothing | actions: same title. Only `tel:` links dial, so no other text may be a link |
| layout: gives a line or a cell without letters the direction of its text; drops no character between two digits; breaks a line at a separator; keeps the indentation of lines | Same titles, in more formats. `&#13;` in Markdown is white space, as in CommonMark, so the test has `&#12;` |
| values: are drawn as written in the example "…" (four) | Same titles, as undeclared text |
| values: stay beside the words that they belong to | Same title. Its `500 mg. 2` now has two readings, like the vectors with `Aspirin. 2` |
| values: are labelled fields while their table is wider than the screen | Same, and html: labels each cell of a wide table with all headings that span it |
| values: are drawn as written in titles | interface: draws the values of titles as written, and a guide in its declared language |
| values: are visible and in order in generated guides | Same title. The generator escapes `*`, `>` and `~`, and has no detached `-` or `+` |
| neighbours: are its stored neighbours, whatever separates them | Same title and check. The generator no longer treats `12 mg/13 mg` as two items |
| neighbours: come from its own sentence, cell or table; include its right-to-left unit or label | The vectors, which have those lines; text: keeps the cells of a right-to-left row in order; has each character of its rows at its stored column |
| neighbours: include a column letter only from the latest table; include the symbols of an empty cell | text: has each character of its rows at its stored column; shows every tab. Text has no column letters |
| neighbours: include no other column's heading if its row is detached | text: has each dose below its heading, also in a detached row. It accepts no symbol in place of the position. A table and its rows have one notation |
| interface: keeps markup, and syntax that would change a dose, as text | Same title, for undeclared text. One line with runs of spaces is no longer split into paragraphs |
| navigation: links labelled phone numbers, and no dose or identifier | navigation: links the URLs of a JSON record, and no bare number |

F886 and F894 are the first two `ALIGNED_TEXTS` of `page-text.test.ts`, F977 is the third, and F892 is the first of `SHARED_COLUMNS`. F895 and F976 are vectors.

## Rules and constants of release 0.4.0

### Record content

| Format | Shown as |
|---|---|
| `markdown` | CommonMark with GitHub's tables, strikethrough, task lists, footnotes, alerts and bare URLs. Inline HTML is as below, but a tag that HTML lacks, one with bare words (`<a year and weight >`), or an unclosed one such as `<b>` or `<title>`, is text. So is a definition that nothing uses and that has no URL or path (`[Adults]: 500mg`). YAML front matter is hidden if every key starts with a lower-case ASCII letter. To keep doses whole, a delimiter between digits (`2*5 ml`), one asterisk between a word and a digit (`5 mg*3`) and a single tilde are text, list numbers stay as written, and a row keeps the cells that it has beyond its header. |
| `html` | Its structural elements, sanitized by DOMPurify. Scripts and comments are dropped, [some CSS](../docs/browser.md#css-in-a-record) is kept, and a button is its boxed text. A notice replaces other form controls, embedded media, SVG, MathML, icons, and the text after a tag or comment that does not end. It includes any `aria-label` or `title`. |
| `text` | Every character as stored. Paragraphs whose lines have tabs or runs of spaces of any kind get a fixed-width font, in which only a row's last cell wraps. A tab advances to the next stop, every eight columns, if that aligns all rows with tabs, no other line has columns of spaces, and either all or none of them start with a bullet or a label such as `Limit:`. Otherwise the tabs have two readings: each row is a box, in which each tab shows as `⇥` and starts a line. Use a Markdown table for a spreadsheet's cells. |
| `json` | Labelled fields in the source's order, with numbers, and the case of labels, as written. A string is text, or a link if it is one URL. |
| None | `json` if it is a JSON object or array, and otherwise `text` |

A value that is not UTF-8 is a file to save. Invalid JSON, and Markdown nested over 16 lists deep, are text. A first heading that repeats the
title is left out. A record without a title shows its only highest heading as one, or else its key.

- **Styles.** A record's own CSS is checked against a [closed allow-list](../docs/browser.md#css-in-a-record). Where a style or class changes between two digits
  of a number, or inside its unit, the page shows `�`, unless it is a superscript, subscript or strike-through.
- **Absent styles.** An element with a class that no `<style>` of the record names gets a dotted frame, and a notice above the guide says that it may be
  meant as crossed out, hidden, moved or with other symbols. An empty one may be an icon, so it also has a notice. The frame also surrounds a whole record that links to or imports a sheet, other than one of Google Fonts. Put the rules that change a meaning in the record.
  The rule `[class]{}` declares that no other class has one. `tpir import --style-sheet FILE` appends such a sheet to each row that is declared as HTML.
- **Columns and gaps in HTML.** If several lines have fields that tabs or runs of no-break spaces separate, they get a frame. Where the record's runs differ in length, those lines keep
  every space and scroll together, as on a wide screen, and only a line's last field wraps. With tabs, with runs that are all alike or all multiples of eight, or with a gap after over 80 characters of prose,
  each field gets its own line after a `⇥` for each tab. Neither form knows the author's tab stops, so use a table instead.
  Where several cells of a row have several lines, each line stays beside the same line of the others; they get a frame instead if their lengths differ and one has an empty line. A margin, position or box that sets text apart becomes a wide space or a line break.
- **Width.** No line breaks inside a number such as `50 000` or `1 1/2`. No cell leaves its row or its column. A table or fixed-width rows that are wider than the screen
  shrink by up to a quarter, and then scroll below a notice. A narrow first column of a table stays in view, and a cell is blurred while only a part of it is in view.
  In a cell that is wider than the screen, the word at the edge is.
- **Invisible characters.** CR, VT, FF, U+0085, U+2028 and U+2029 break a line. A soft hyphen is drawn unless it is between two letters or two digits. Other
  control characters, and invisible characters between digits, show as `�`.
