# F665: an interrupted repetition of an undone revert is not detected

## Found by

An independent model tester, in the fix of F642.

## Symptom

A revert was undone, run again and killed. The revert of the next import then published the dose that the first selects.

## Cause

Both runs share an id, so `list_partial_reverts` counts the edits of the undone one, and `was_marked` accepts its markers.

## Fix

Open, and not tried. Only the edits and markers since the newest undo should count. The [report](../finds/tenth-editing.md#leads) has related leads.

## Cost

None.

## Test

`interrupted_revert_is_not_detected.py`, as an expected failure.
