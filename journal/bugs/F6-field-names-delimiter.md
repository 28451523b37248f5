# F6: `--field-names` splits at the wrong delimiter

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`paracetamol;0,5 g` became the key `paracetamol;0`.

## Cause

The delimiter was the most frequent one in the first row, which is data, and a comma won a tie.

## Fix

Each delimiter is tried on the first 20 rows. If several give most rows enough cells, the file is refused and the message
names `--delimiter`. Requiring an exact fit in all rows was rejected: one damaged row would then select the wrong delimiter.

## Cost

A headerless tab or semicolon file with commas in most rows needs `--delimiter`.

## Test

`field_names_accept_only_a_delimiter_that_no_other_could_replace` in `table_file/headers.rs`.
