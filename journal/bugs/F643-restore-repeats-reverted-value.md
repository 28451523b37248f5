# F643: a restore brings back a reverted value with a deleted record

## Found by

An independent model tester, in the fix of F448.

## Symptom

The exported dose was reverted and had expired. A later put had changed only the title, and a bad import had deleted the record.
The restore published the dose.

## Cause

With no current record to repeat the edit on, the restore took the whole record of the put.

## Fix

Such a record gets only the fields that the single edits wrote. If the value is not among them, it stays deleted. Its key is listed either way.
A put that changed nothing wrote no field. The first fix took its whole record, as a model tester noted from the code.

## Cost

The record may lack a title that was right, or a value that a put had only repeated.

## Test

`a_restore_of_a_deleted_record_brings_back_no_field_that_is_reverted_and_expired` and
`a_put_that_changed_nothing_restores_no_value_that_is_reverted_and_expired` in `cluster/reverts.rs`.
