# F162: a confirmation blocks a revert

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

Once an import had confirmed a leaked credential's put, no revert could undo that put.

## Cause

The fix of K36 writes a record unchanged, and a revert took that write for a later edit.

## Fix

A revert passes over every import's write that changed nothing. A confirmation ends with the revert of its import, or of
the record that it confirmed.

## Cost

None.

## Test

`a_confirmation_hinders_no_revert_and_ends_with_that_of_its_import` in `cluster/reverts.rs`, and the random sequences of
`cluster/edit_model.rs`.
