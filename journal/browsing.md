# Links, A to Z pages and nearby clinics from ordinary records

## Problem

The page fetched one guide and ended. `36303` found no hospital, because only a hospital's own ZIP code was a keyword. Each feature had to add no way to leak, so each is a
set of records that an editor's command writes, and one ordinary lookup for each tap.

## Decisions

- **The generators end in `import`.** They write a temporary file and import it below their prefix, which gives the comparison, quotas, pacing, history and reverts without new
  code. The cost is a temporary file of about 1.2 KB for each list.
- **Generated records have no titles and no words.** With titles, 246,052 lists would enter the search index. Without words, one list serves every language, and the page adds
  the heading. An untitled record's only highest heading became its title for the same reason.
- **A to Z pages split at the least hash in the middle half of a list.** Pages of fixed length would all change after one insertion. A trie of prefixes is stable too, but
  MedQuAD's titles start with a few questions, which gives long chains and many pages of one entry. Neither was built. In the test, 20 insertions among 10,000 titles
  change at most 100 pages in all.
- **A map cell is 1/20 degree.** The page must compute one key without knowing where clinics are, so cells cannot adapt to density. At 1/10 degree a reader could be 8 km from the
  centre. With a radius of 10 km, the US has 203,803 cells.
- **The home record is not fetched after a link.** Fetching it on Back would show operators how long the guide was read, although Back makes no request otherwise. Fetching it
  right after the guide would wait for the guide's drawing. A button leaves the choice with the reader.
- **Links are rewritten at import, in the source.** A mapping in the page would leave other clients with external links, and could not list broken ones. The rewrite is in the
  row decoder, so that the comparison and the write see the same value.

## Measurements

MedQuAD's 2,173 guides and the 5,384 hospitals in one local cluster on four shared cores, at a load average of about 50, once each. The ZIP codes are those of the npm package
`zipcodes` 8.0.0, and their centres stand in for the hospitals' positions. One hospital's code is not among them.

| Command | Records | First run | Unchanged |
|---|--:|--:|--:|
| `generate index` | 83 | 0.3 s | 0.2 s |
| `generate nearby` | 246,052 | 46 s | 15 s |

A separate haversine scan of all hospitals checked every postcode's list and every tenth cell's, 62,630 in all. One differed, in the tenth place, between two hospitals that are
both listed at 28.5 miles.

With 1M more titled records of about 48 bytes, on the same cores:

| Command | Records | Time |
|---|--:|--:|
| `generate index` | 34,050 | 285 s |
| The same, unchanged | 0 written | 15 s |
| The same, after one new title | 1 written | 15 s |
| `generate nearby --cell-radius-km 0` | 74,709 | 447 s |

Nearly all of a first run is the import's writing. In Chromium and Firefox, that table's A to Z pages reached a guide in five taps. A postcode, the browser's own
geolocation with an emulated position, a shared link and both kinds of search worked too.

Of the 2,173 plain MedQuAD answers, `import` warned of Markdown in 612 while any bullet counted, and in 5 once a bullet had to precede a number.

## Wrong guesses

- I declared the classes of Markdown's own output in a `style` element. Chromium reported a violation of the page's policy for each Markdown record, while parsing it.
- I first put the town in each hospital's title. `memorial hospital` then listed "Memory" first and one of the twelve hospitals of that name, because no title equalled the
  term any more. Hits with equal titles now carry their keywords instead.

## Kinds, languages and word order

- **Key prefixes state the kind and the language.** Postings already have keys, so no index revision is needed. Filtering the 50 hits in the page would have been less code, but
  `is_approximate` describes the first hit, and would have been wrong for the filtered list. The filter therefore runs before the rating.
- **A reordered phrase needs all its words, two content words, and only listed fillers between them.** Ignoring stop words would pin the overdose guide to "how many pills"
  (`too many pills`), and one content word would find `the pill` in "a pill in the morning". I found both by reading the starter rules.

The labelled searches with a fitting guide in the first five, on the table above, with towns as keywords:

| Client and rules | Held out, of 220 | Development, of 80 | Tuning, of 169 |
|---|--:|--:|--:|
| Before | 213 | 79 | 163 |
| Reordering alone | 213 | 79 | 163 |
| With more English and the Spanish starter rules | 214 | 79 | 163 |

Those searches have few everyday sentences, so they show only that nothing was lost. No independent set of everyday phrases has been measured.

## What an independent test found

A model that had not written these features used them in both browsers.

| Finding | Rule now | Rejected |
|---|---|---|
| Chromium cut a wide table at the paper's edge | The font scales with the paper. On A4, both browsers printed all 1,193 cells of tables with 3, 13 and 20 columns | Wrapping inside cells, which splits `1000` |
| Fixed-width text, and a cell wider than the screen, were cut without a blur | Their cells, or words, are blurred too | A blurred strip at the edge, which still leaves the first digits of a number readable |
| Tab rows stood below the wrong heading of spaces | Columns of spaces make every tab ambiguous | |
| `793-8701 793-8702` and `3347938701.0` were dialled as one number | Only a cell of a declared `--phone-format` is a link | A closed grammar with a limit on digits (commit 0cfbd670), which still dialled `793 8701 204`. A numbering plan, which needs each clinic's country |
| A position that was accurate to 150 km gave "4.1 mi" | The same lookup, and no list if the accuracy is worse than 5 km | No lookup, which would show operators the accuracy. A warning above the wrong list |
| A clinic at the centre of its postcode was "0.0 mi" away | Its postcode, and a rounded distance from one unit on | "≈0.0 mi", which still claims that the clinic is next door |
| ZIP codes lost their leading zero in a spreadsheet | A refusal, until `--postcode-digits` declares the length | A warning, which leaves those readers without a list |

## Rules and constants of release 0.4.0

### Nearby clinics

| File | Fields |
|---|---|
| Clinics | A key and a name as for `import`, `latitude` and `longitude`, and optionally `town` and `phone`. `--help` has the options for other names. |
| Postcodes | `postcode`, `latitude` and `longitude`, or the three names of `--postcodes-fields` |

Both files are read as by [`import`](../docs/editing.md#import). `--encoding`, `--delimiter`, `--field-names` and its other options for a file's syntax describe the clinics, and
`--postcodes-encoding`, `--postcodes-field-names` and so on describe the postcodes. Coordinates are decimal degrees, and `0, 0` counts as none. A clinic without a position
stops the command, unless you pass `--skip-unlocated`.

| Option | Declares |
|---|---|
| `--phone-format '+1 ### ### ####'` | The format of one whole phone number, in which `#` is any digit. Repeat it for other formats. Only a cell that matches one exactly, and has no `(0` after a country code, becomes a link. The others stay text, and a warning counts them. |
| `--postcode-digits 5` | The length of a numeric postcode. It restores the zeros that a spreadsheet removed (`1001` becomes `01001`), and locates a clinic's `36303-1234` at `36303`. Without it, numeric postcodes of several lengths are refused, but a file in which all have lost a zero is not. `1` adds no zeros. |
| `--postcode-field zip` | The postcode whose centre stands in for a clinic's missing coordinates. A list shows that postcode, and a rounded distance such as `≈ 4 mi`, or none below one unit. The page explains this. |
