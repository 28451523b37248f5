# F933: a restore brings back a reverted value that another revert had written again

## Found by

An independent model tester, in the fix of F863.

## Symptom

As F863, after a second import of the record had been reverted.

## Cause

The restore took that revert for the author of the value.

## Fix

It follows the value back to the edit outside reverts that wrote it.

## Cost

None.

## Test

`a_restore_brings_back_no_reverted_addition_that_a_put_has_carried_over` in `cluster/reverts.rs`.
