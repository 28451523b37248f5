# F449: a restore publishes an edit that is reverted while it runs

## Found by

An independent model tester.

## Symptom

The exported import was reverted between the comparison and the write. The restore wrote it, unlisted.

## Cause

After a failed precondition, the sender looked only for standing edits, and the revert had written a marker.

## Fix

A revert that stands also keeps and lists the record.

## Cost

A `put` and its revert during an import now keep the row out until the next run.

## Test

`an_import_keeps_a_record_whose_earlier_edit_is_reverted_after_its_comparison` in `cluster/corrections.rs`.
