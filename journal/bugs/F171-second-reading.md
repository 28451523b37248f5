# F171: CSV files with a second reading are accepted

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

With `--field-names`, a quote in the first row made the decimal comma the delimiter. Two stray quotes merged rows if one
row between them had a space after its delimiter.

## Cause

A malformed row ended the sample for the right delimiter. One line that looked like prose cleared the whole cell, even
after a tab.

## Fix

Delimiters outside quotes count whether or not the row is well formed. A cell is refused if most of its lines look like
rows, or if all have enough cells and one cannot be prose. Only a comma or a semicolon occurs in prose.

## Cost

The first form of this rule refused valid files; see [F287](F287-valid-csv-is-refused.md).

## Test

`one_line_that_looks_like_prose_hides_no_stray_quotes` and
`a_stray_quote_does_not_select_the_decimal_comma_as_the_delimiter` in `table_file/quoting.rs`.
