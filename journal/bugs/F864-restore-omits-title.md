# F864: a restore omits the title of a record that was added again

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

A bad import deleted a record, and a put wrote its value again. After a restore it had no title, so no search found it.

## Cause

An addition counted as an edit of all four fields.

## Fix

It counts as an edit of the value and of the fields that it sets. After a deletion outside an import, it still replaces the whole record.

## Cost

None.

## Test

`a_restore_keeps_the_title_of_a_record_that_an_import_deleted_and_a_put_added` in `cluster/reverts.rs`.
