# F543: an overtaken revert continues under a second id

## Found by

An independent model tester, in the fix of F450.

## Symptom

Undoing the printed id exits with 2. Nothing is lost.

## Cause

The retry selects its target again, and drops its `revert_id`.

## Fix

Open. The fix of F450 stays, because that bug published a reverted dose.

## Cost

None.

## Test

`overtaken_revert_changes_its_id.py`, as an expected failure.
