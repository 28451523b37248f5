# The CSS of a record

An independent test (by a model) found that the renderer converted four styles and dropped all others in silence. `white-space: pre-line` joined
`Tablets: 2` with `500 mg`, `::before` lost the sign of `-20 °C`, and a grid put a child's dose below `Adult`. The docs told owners to put such rules
in the record, which also removed the frame of an unnamed class.

| Option | For | Against |
|---|---|---|
| Convert the reported properties | Small | It is a list of bad cases, so the next property is a wrong dose again |
| Apply the record's CSS in a shadow root or a frame | Exact | It needs inline styles in the page's policy and a filter for every URL. Layouts made for paper cut cells off on a phone, and the ordering of numbers assumes the page's own boxes |
| Frame every styled element | Closed and small | Every paragraph of a Word export would have a frame, which readers would learn to ignore |
| A closed allow-list by property, value and element (chosen) | An unknown property fails towards a frame | 4.4 KB: `renderer.js` grew from 51.8 KB to 56.2 KB after Brotli |

Only the last was built.

- **Colour, emphasis, borders and indentation are kept, because they are not harmless.** A guide can say "doses in red", a border can be a fraction bar,
  and Word nests lists by margins alone. Colours are mixed with the page's, so that dark mode stays readable.
- **Generated text becomes a `span` with the pseudo-element's declarations**, so the same list checks it.
- **A conditional rule is not evaluated.** It may have neutral declarations, or repeat the value in effect. The same rule covers selectors whose
  specificity is not computed exactly.
- **`text-transform` is dropped**, because `µg` in capitals looks like `MG`.
- **`put` and `import` do not check CSS.** That would need the cascade and the list a second time, in Rust. `preview` names the cause of each frame.
- **Wrong guesses.** Chromium does not normalise a `content` value that has `attr()`. In Firefox `vertical-align` is a shorthand. The sanitizer never visits a `col`.
  The marker after a record kept its last element from matching `:last-child`.

## Fonts

The first rule listed five symbol fonts, and dropped every other font in silence (K80). Marlett, MathematicalPi and the legacy fonts of Hindi, Vietnamese and Armenian
all draw other characters than the stored ones, and a record does not say so.

| Option | Against |
|---|---|
| A longer list of symbol fonts | The next font is a wrong dose again |
| Trust a generic fallback such as `serif` | LibreOffice writes `Symbol, serif` |
| Allow known beginnings of names | `Arial Armenian` and `Times New Roman Phonetic` have private encodings |
| An allow-list of families, and a closed list of suffixes such as `Light` (chosen, and the only one built) | `renderer.js` is 58.9 KB after Brotli, 2.0 KB more. An unlisted text font gets a frame until the owner declares it |

The declaration is standard CSS, `src: local(Arial)`, with which a browser would also draw the stored characters. A model wrote the list from its knowledge of the
fonts, without inspecting their files. I also found that `<font face="Wingdings 2">` had no effect, because that name is invalid CSS without quotes.
`libreoffice_export.html` is the real output of LibreOffice 7.4.

## Limits and cost

Only the counters that Google Docs numbers its lists with are computed, and others get a frame.
The other two exports in the tests were written by a model in the style of Word and of a CMS, and are not real files.

| Record, in ms for three draws on a shared host | Chromium before | Chromium after | Firefox before | Firefox after |
|---|---|---|---|---|
| Word, 2.8 KB | 55, 11, 13 | 71, 33, 23 | 38, 15, 10 | 43, 18, 11 |
| Word, 72 KB | 117, 109, 74 | 273, 204, 172 | 155, 126, 123 | 202, 167, 169 |
| No CSS, 64 KB | 132, 131, 132 | 248, 213, 240 | 253, 180, 194 | 229, 151, 185 |
| 4,000 rules that each match 4,000 elements | 142, 149, 131 | 452, 502, 529 | 200, 213, 168 | 471, 385, 501 |

Since that run, an element without an attribute or a rule skips the cascade.

## Layouts that a phone cannot keep

A second independent test (by a model) used files in the style of Word, LibreOffice and Google Docs. Each finding was a layout that the page dropped as harmless.

| Finding | Rule now | Rejected, without building it |
|---|---|---|
| A generated `-` lost its margin and became the sign of `25 °C`. Items of a grid joined into `Day 15 mg` | An edge with a margin, padding, position or width gets an em space, and a block or an item gets a line break | A CSS margin, which the ordering of right-to-left numbers and a screen reader do not see |
| A long name wrapped in its cell, and `Morphine` stood beside the next dose | The row is split into one row for each line. Empty lines in cells of unequal length get a frame | No wrapping, which makes every table of prose scroll. Padding from measured heights, which is wrong on paper |
| Columns of tabs wrapped under other headings | One field on each line, in a frame, as in plain text | A table, which needs a guess about skipped tab stops |
| An icon's empty element vanished | A notice, with the declared label | |
| Markdown dropped `<a year and weight >`, the asterisks of `5 mg*3 … 10 mg*2`, and `[Adults]: 500mg` | They are text | A warning to the editor, which leaves existing records wrong |

A retest found three wrong guesses of mine. One `⇥` for a run of no-break spaces hid an empty column, so a run now has one for every eight. Splitting a row with an empty
line drew a pairing that nobody had declared. And `aria-hidden` does not declare a decoration, because icon libraries add it to every icon.

A second retest showed that several `⇥` do not name a column either (K110): the heading's gaps had three each, and the dose's had eight. Runs of several lengths now keep
their widths in the page's proportional font, and their lines do not wrap. These options were rejected without building them:

| Option | Why not |
|---|---|
| A fixed-width font | Authors count spaces in a proportional font. By a count of characters, the retest's `2 units` would start where `Evening dose` ends |
| No wrapping for equal runs too | Google Docs saves each tab as eight spaces, so a long name would push its dose under the next heading |
| Refusing such lines | Two paragraphs of prose with three typed spaces would be hidden |

The differential test gives its reference another symbol in place of such an asterisk, and its documents now always use their footnote.

## What a row of spaces declares

I had written that such a row is misaligned only as it is in any browser (K119). That was wrong. With the browser's own drawing as the reference, the page put a child's
dose below `Adult` in four records in the style of Word, in Chromium and in Firefox. A model wrote those records.

| The record declares | The page did | Rule now |
|---|---|---|
| Courier New | It used a proportional font, whose spaces are half as wide | A field or gap in a fixed-width font gets the page's fixed-width font |
| A larger heading | It used one size | Each field and gap has the size of its first character |
| A margin, or a first-line indent | It kept half of the margin and none of the indent | The row has all of both, in `em`, so that they shrink with it |
| It is a Google Docs export, where eight no-break spaces are a tab | One skipped cell made the runs unequal, and so positions | They are tabs, and each field gets a line. No real export with tabs was tested |
| Nothing, but every run is a multiple of eight | It drew positions | They may be tabs or positions, so each field gets a line |

The last two rules have a cost. K110's Google Docs file has five tabs before a dose and one before each heading, and is again drawn as `⇥` symbols that name no
column, as the same tabs from Word are.

K119 stays open for two reasons. A converter that writes a tab as an arbitrary number of spaces can produce the bytes of a correct record with the dose in another column, so
no rule can separate the two. And the drawing is still not the browser's: the proportional font is the page's, and centring, letter spacing, `text-transform` and the
default sizes of headings are dropped. These options were rejected without building them:

| Option | Why not |
|---|---|
| Pair fields by order if all rows have equally many | A row that skips one column and adds a note has equally many |
| Give every field a line | A skipped column is then invisible, which was K110 |
| Hide the rows | It is the only rule that is never wrong, but it also hides correct doses, and prose with typed spaces |
| Name the record's own font | A system may download a named font, which would depend on the record. A phone also lacks most of Word's fonts |

Three smaller bugs were fixed with it. A soft hyphen between digits is `�`, because F129 needs `2-5` and K115 needs `25` from the same characters. A detached dash stays
with its number, and with the word before it, so that it cannot become a bullet (K114). My first pattern made `5mg - 10mg - 20mg` one line that could not wrap.
A declaration that repeats the inherited or default value no longer splits a number (K111).

These changes added about 560 bytes to `renderer.js` after Brotli. Importing only the parser of jsonc-parser removed about 520, so it went from 62,774 to 62,817 bytes.

## Rules and constants of release 0.4.0

### CSS in a record

| CSS | Result |
|---|---|
| Superscript, subscript, lines through or beside text, bold, italics, `white-space`, `direction`, a named `list-style-type` | Kept. The Symbol font, and the common marks of Wingdings, are converted |
| Strings and `attr()` in `::before`, `::after` and `::marker`, and `counter()` in `::before` as Google Docs uses it | Inserted as text |
| Colours, borders and indentation | Kept in the page's own shades and sizes. Links and table borders keep the page's |
| `display: none`, `visibility: hidden`, an opacity or font size of 0, transparent text, a closed `<dialog>` | A notice replaces the content |
| [Known text fonts](../web/src/renderer/text-fonts.ts), readable sizes, spacing, alignment, `text-transform`, and rules for print, dark mode or states such as `:hover` | Dropped |
| Anything else, such as a grid, a float, a position, any other counter, a background image, a web font, any other font, faint text, or `var()` in a kept property | A dotted frame around the element, and a notice above the guide |

A rule that depends on the device, is nested, or uses `@layer`, `:is`, `:where` or `:has` also causes a frame if it would change anything
that is kept, other than indentation. `tpir preview` lists the CSS that caused each frame below the notice. `put` and `import` do not check CSS.

An unknown font may draw other characters than the stored ones, so its text gets a frame, also if it is only a fallback. So does a private-use character in any named font.
If your own font has the Unicode encoding, declare that with `@font-face{font-family:"My Font";src:local(Arial)}`, in the record or through `tpir import --style-sheet`.
