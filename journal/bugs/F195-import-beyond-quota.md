# F195: an import beyond its quota writes a part of the file

## Found by

An independent model tester, who saw it once.

## Symptom

The import passed `--dry-run`, published some rows and exited with 3.

## Cause

Only each edit request checked the quota.

## Fix

`/v1/table` reports the records that the quota still allows, and an import checks that first. The quota of bytes is still
open: it counts the titles that an import replaces, which the key listing lacks.

## Cost

None.

## Test

`an_import_beyond_the_quota_of_records_is_refused_before_any_effect` in `cluster/corrections.rs`.
