# F13: an import widens rows without confirmation

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An import of large records multiplied every lookup's traffic without `--allow-wider-rows`, even when it was then refused.

## Cause

Its reservation widened rows for the mean record size with no check, and the puts were measured against the widened rows.

## Fix

A reservation passes the checks of a put before its first step, for its target geometry. The import states its largest
stored record, so a refusal precedes any effect, and `--dry-run` runs the same check. A mean above 13 KB no longer counts as
natural growth, and no mean exceeds the value limit.

## Cost

`/v1/reserve` needs `allow_wider_rows` for large records. An import compresses its records of over 6 KiB once more if they
might not fit the rows.

## Test

`an_import_that_would_widen_the_rows_is_refused_before_any_effect` in `cluster/row_width.rs`.
