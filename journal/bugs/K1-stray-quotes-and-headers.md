# K1: stray quotes and missing headers lose rows

## Found by

Known from the journal of release 0.3.0, and confirmed on its programs by a model tester.

## Symptom

Two stray quotes merged rows below a quoted header, beside a first cell of over 80 bytes, or with a space after the
delimiter. A headerless file lost its first row with `--key-field`, or if its first cell was a key name.

## Cause

Each check had exemptions that ordinary files reach.

## Fix

A quoted header exempts only rows whose cells are all quoted. A long first cell counts as a row if it has no space or the
row's own is as long. A space after the delimiter counts if half of the first rows have one, or if the line starts with an
identifier in the form of the row's key. A header with no other known name is refused if one of its cells has the form of
all below it.

## Cost

A few more files need `--quoting` or `--header-line`, such as one with only `id` and years in its header.

## What remains

The rest cannot be decided from the file, since two authors produce the same bytes:

| File | One author | The other |
|---|---|---|
| `key,value` / `flu,"Signs:` / `fever, cough"` | A spreadsheet saved one cell of two lines | Two rows were typed, each with a stray quote |
| `id,first` / `b,second` | A header and one record | Two records |

Refusing both would refuse correct files that spreadsheets write. The standard reading wins, the command prints the header
that it chose and the number of records, and `--quoting none` or `--field-names` selects the other.

## Test

`stray_quotes_are_found_below_a_quoted_header_and_beside_long_or_padded_cells` in `table_file/quoting.rs`, and
`a_first_record_that_names_the_key_field_is_refused_if_it_resembles_the_others` in `table_file/headers.rs`.
`a_file_that_has_two_readings_and_no_evidence_is_read_by_the_standard` there shows what remains.
