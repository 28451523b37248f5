# F5: a surplus cell shifts a CSV row

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`Take at most 4,000 mg` without quotes, in a row whose last cell is empty, was served as `Take at most 4`.

## Cause

Any number of empty cells beyond the header was accepted, to allow trailing delimiters.

## Fix

Every row has one width: the header's, or that of its named cells if the first row has that. Accepting rows that are all
wider by the same empty cells was rejected, because a file of one row, or with a number in each, looks the same.

## Cost

A file whose rows end with a delimiter that its header lacks is refused. The message says to add one to the header.

## Test

`every_row_has_the_width_of_the_header` in `table_file/headers.rs`.
