# F285: a change of title cancels a confirmation

## Found by

An independent model tester, on the fix of F164.

## Symptom

A feed confirmed a dose, changed the title, and got a conflict when it changed the dose.

## Cause

A confirmation was retained only while it was the credential's newest import of the key.

## Fix

The newest edit that changes nothing is always retained.

## Cost

One more digest.

## Test

`a_feed_that_has_caught_up_with_a_correction_may_change_it` in `cluster/corrections.rs`.
