# What the importer may guess

## Problem

Twelve small files showed that `tpir import` could exit 0 after dropping or garbling rows. Three rules were at fault:

- "The header is the first row that names the key field." With the header `slug,title,body`, the data row
  `medical-id,...` qualified. With a preamble, `Report ID,4471` did.
- "TSV is quoted like CSV." An opening quote on one line and an inch mark three lines later merged four rows.
- "The first JSON object decides the fields." A title that it lacked was dropped from every record.

## Header

| Option | Result |
|---|---|
| Always line 1 | Not built. Titles above the header are common, and documented to work. |
| Refuse whenever two rows name a key field | Not built. A note that ends in "photo ID" would block an ordinary file. |
| Skip only rows that are too narrow to be the header, and look for a second candidate (chosen) | Both files are refused with both line numbers. `--header-line` settles it. |

A later row is a second candidate only with further evidence: it follows a blank row, is wider, names both a key and a
value field, or the first candidate has a name without letters. The first version of the width rule refused a header
under a row of merged group labels; a row with most cells empty now counts as a preamble.

Still undetectable: a file without a header whose first row has a cell such as `medical-id`.

## Quotes in TSV

Spreadsheets quote TSV cells and database dumps do not, so neither default is right for both. Parsing again without
quoting after an error was rejected: one damaged cell would leave literal quotes in every other cell. Instead each cell
that starts with a quote counts as evidence for one convention, and a file with evidence for both is refused, as are
quotes around both a line break and a tab.

That last rule is not applied to commas, because multi-line prose with commas is ordinary CSV. Two stray quotes in a CSV
file can therefore still merge rows, if the result is valid RFC 4180 with the right number of fields.

## JSON fields

The exact answer is the union of all objects' names, which parses the file twice. A sample of 1,000 objects was built
first, on the guess that it would cost nothing. It took a 3.5 MB file from 11.8 ms to 16.1 ms, and not parsing
escape-free strings twice did not recover that (11.9 to 15.9 ms). The sample is now 100 objects. A later object may add a
title, and is an error if it would replace a selected field, so the sample size never changes a record silently.

## Encodings, gzip and pipes

An import reads changed records again by offset, so these inputs are decoded once into an unnamed temporary file.
`encoding_rs` is called without replacement: a stream adapter that substitutes U+FFFD would garble text silently.

## Cost

CPU milliseconds to open and scan a file, as median (range) of alternating runs. Development profile (`opt-level = 2`),
on a 32-vCPU AMD EPYC host at a load average near 25.

| File | Runs | f65740c | After |
|---|---|---|---|
| CSV, 134 bytes | 101 | 2.2 (1.6-4.6) | 2.1 (1.4-4.3) |
| JSON Lines, 3.5 MB | 101 | 10.8 (8.3-18.1) | 11.3 (8.8-15.3) |
| CSV, 1.5 MB, 38 columns | 31 | 104 (73-125) | 92 (68-114) |
| JSON Lines, 225 MB | 7 | 782 (717-1,040) | 880 (794-1,030) |
| The same, a minute earlier | 7 | 686 (651-982) | 621 (595-716) |
| CSV, 219 MB | 5 | 2,054 (1,981-2,173) | 1,867 (1,749-2,265) |

The differences are within the noise. The 225 MB table as an indented JSON array took 4.5 to 7.1 s, because
`serde_json` finds each element's end one byte at a time. That was left, since large tables come as JSON Lines.

## Rules and constants of release 0.4.0

### File formats

| Input | How to read it |
|---|---|
| UTF-8 | The default |
| Another encoding | `--encoding` with its WHATWG label: `windows-1252` for Excel's Western "CSV", `utf-16` for its "Unicode Text" |
| gzip | A name that ends in `.gz` |
| Standard input or a pipe | `-` or the pipe's path, with `--format` for CSV and TSV |

All but the first are decoded into an unnamed file in `TMPDIR`, and may have up to 32 GiB.

**CSV and TSV.** The header is the first row within 20 lines that names the key field. The delimiter and quoting are
detected. `--header-line`, `--field-names`, `--delimiter` and `--quoting standard|none` override the detection.
Without them, a header that names the key field and RFC 4180 quoting win, unless the file suggests another reading:

| Refused | Decided by |
|---|---|
| A row with more or fewer cells than the header, even empty ones. Only the header may have extra delimiters at its end. | Correcting the file |
| A header with no other known name, and a cell in the form of all below it, as `ID` above `NV` and `OR` | `--header-line` or `--field-names` |
| Quotes around lines that each look like a row, of which most cannot be prose, or of which one cannot and all have the header's width. A word and `, ` look like prose, unless other rows have that space. | `--quoting` |
| With `--field-names`, several delimiters that fit most rows | `--delimiter` |

Unquoted cells are trimmed, except for a single value field. A row that repeats the header is skipped with a warning, or
refused if its fields are in another order. A last row with the key `Total` is imported with a warning.

**JSON.** A file has one object per line, or one array of objects; `--array-field results` reads an array inside an
object. A value that is not a string is stored as its JSON text. The first 100 objects decide the default fields. If a later
field would replace the selected title or value, the file is refused until options select them.
