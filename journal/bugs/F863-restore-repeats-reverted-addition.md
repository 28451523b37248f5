# F863: a restore brings back a reverted value that a put carried over

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

A bad import added a record, a put changed its title, the import was reverted, and the feed corrected the dose. A restore published the bad dose.

## Cause

With no exported record to repeat the put on, the restore took the whole record of the put.

## Fix

The restore finds the edit that wrote the value. If that is reverted and the record no longer has the value, the record is as in
the export: absent. Its key is listed. A value from a standing import is still repeated.

## Cost

The title of that put remains only in the history.

## Test

`a_restore_brings_back_no_reverted_addition_that_a_put_has_carried_over` in `cluster/reverts.rs`.
