# F19: `--row-bytes` does not persist

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A deleted large record, or growth by an import, replaced the chosen width for good.

## Cause

The index recorded that a width was chosen, but not which, and growth ignored the choice.

## Fix

The record holds the width. Growth adds rows instead of widening them. A relayout uses the stored width, or the automatic
one while a record does not fit it. An empty record from 0.3.0 means the present width, as before.

## Cost

A narrow width now stays narrow as the table grows, which raises a lookup's upload.

## Test

`a_chosen_row_width_outlasts_growth_and_a_deleted_large_record` in `cluster/row_width.rs`.
