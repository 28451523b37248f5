# F195: an import beyond its quota writes a part of the file

## Found by

An independent model tester, who saw it once.

## Symptom

The import passed `--dry-run`, published some rows and exited with 3.

## Cause

Only each edit request checked the quota.

## Fix

`/v1/table` reports the records and bytes that the quota still allows, and an import checks them first. The key listing has
the size of each title, and the editor and the publisher share one formula.

The publisher checks each request, so a file whose result fits could still fail half-way. Requests that shrink the table now
complete before the others start. A request that is sent in halves has its shrinking edits first; only a unit test shows that case.

## Cost

About 17 bytes for each listed key.

## Test

`an_import_beyond_the_quota_of_records_is_refused_before_any_effect`, the same for bytes, and
`an_import_whose_result_fits_the_quota_never_exceeds_it_between_requests` in `cluster/corrections.rs`.
