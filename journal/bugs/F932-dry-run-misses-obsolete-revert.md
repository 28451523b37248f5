# F932: the corrected upgrade step still cancels a correct import

## Found by

An independent model tester, in the fix of F862.

## Symptom

After the step, the revert of a later import brought back a stale dose.

## Cause

A dry run also reports `0 reverted` if a later import has overwritten every record of the correct one.

## Fix

The step names the conditions themselves: no undo, and no revert that an undo or another import with its id has followed.

## Cost

That of F862.

## Test

`upgrade_step_repeats_obsolete_revert.py`. It shares `upgrade_step.py`, which follows the step, with the script of F862.
