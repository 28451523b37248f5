# The browser's own drawing as the reference

## Problem

The renderer translated an author's layout into the page's: it split rows by line index, mixed colours with its own, halved indentation and rebuilt
the sizes of spaced rows. One short test by a model found ten faults in those translations (F1021 to F1030). Two earlier rounds had each added a rule for each finding.

## The comparison

`web/test/page-reference.test.ts` draws seeded HTML twice in each browser: by itself at 800 px, and on the page at 360 px. It compares the visible words and their
order, the notices, the words that share a line across cells, the heading above a spaced dose, indentation, sizes, colours and borders. A frame excuses a
difference, except a moved dose or a missing word. A model wrote the generator and four of the five sample exports in the style of the tools; only LibreOffice's is a real file.

## Options

| Option | Result |
|---|---|
| A rule for each finding, such as pairing lines from the bottom | Not built. A wrapped label and a blank line would each need another |
| The whole record at a desktop's width | Not built. Every paragraph would scroll |
| The record's CSS in a frame or shadow root | Not built, for the reasons in [record-css.md](record-css.md) |
| A closed list of declarations that the browser applies, and a desktop layout only for rows whose lines are paired (chosen) | One difference in about 1,200 seeds, each in at least one browser. A notice had widened a column and wrapped another row, which now gets a frame. Then none in 421 further seeds in Chromium |

- **One scale for all lengths.** An absolute length becomes a multiple of `--px`, so a table shrinks as a whole, also on paper. `zoom` would be simpler, but Firefox 100 lacks it.
- **The browser decides between two layouts.** A table with paired rows is measured at its desktop width, and with those rows unwrapped and no widths. The second is used if no line moves.
- **The font is the remaining unknown.** The table is also measured with letters 0.06 em narrower and wider, and a row whose lines then move gets a frame.
- **A cell with one line** beside a cell with several is paired too, unless both start at the top or one is prose. A cell with one line that spans rows belongs to all of them.
- **Borderless tables keep the page's grid,** and cells keep a least padding, because a table without its widths would join `5` and `00 mg`.
- **Still translated:** tabs, the gaps of inline boxes, generated text, symbol fonts, and the mark for a change of style inside a number.

Wrong guesses: `width: max-content` is not a table's automatic width, because it ignores columns in percent; the comparison found that in 3 of 251 seeds.
The `hidden` attribute of the end marker keeps an unclosed attribute from showing the marker's source.

## Time

One draw with its first frame, in ms, once each. Both browsers ran at once on three cores of a busy host. Records have 64 KiB unless a size is given.

| Record | Chromium 0.4.0 | Chromium now | Firefox 0.4.0 | Firefox now |
|---|--:|--:|--:|--:|
| Word, 2.8 KB, as the page's first draw | 248 | 303 | 65 | 90 |
| Word | 725 | 951 | 405 | 636 |
| Paragraphs without CSS | 390 | 328 | 224 | 281 |
| A table of 1,500 paired rows | 1,049 | 1,933 | 773 | 1,459 |
| F1030's record, 3.9 KB | 50,000 by the tester | refused in 15 | | refused in 18 |
| A row of 32,760 cells | 23,025 | refused in 321 | 5,350 | refused in 261 |
| Numbers in 400 nested spans | 1,074 | refused in 18 | 13,105 | refused in 14 |
| Numbers in 3 nested spans, as one paragraph | 331 | refused in 275 | 5,630 | refused in 3,324 |
| 8,192 `q` elements | 8,523 | refused in 19 | 622 | refused in 18 |
| Plain text with a tab after each digit | 6,954 | refused in 2,066 | 6,926 | refused in 2,674 |

The slowest records that I found within the limits take about 4 s there, such as 1,800 tables with paired rows. The limits are counts, not a timeout, so that a record
is drawn or refused on every device alike. `renderer.js` grew from 62,817 to 66,680 bytes after Brotli: the deleted translations were smaller than the list, the measurement and the limits.
