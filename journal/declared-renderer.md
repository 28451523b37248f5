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
| layout: draws a generated value whole, whatever words surround it | Same title and generator. A separator at a line break is not compared |
| layout: shows the order of digit groups that may be two numbers with an arrow | The vectors `12 250` (one number, by the rule for groups of three), `12 25` and `800 4673` (separate lines). There is no arrow |
| layout: keeps each generated dose under its heading beside a column without one | Same title and generator |
| layout: is a table only if the source has one reading; gives no row the headings of an earlier table | text: has every stored character, and no table, list or link; has each character of its rows at its stored column; has each dose below its heading |
| layout: shows the tabs of rows whose columns are in doubt | text: shows every tab, and aligns none, if its tabs have two readings. Rows with single tabs are aligned by field |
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
