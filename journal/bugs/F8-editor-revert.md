# F8: `revert --editor` restores the editor's own edit

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With an earlier revert or another credential's edit between two edits of the target, the revert restored the first of them
and listed nothing.

## Cause

It undid only the last consecutive run of the target's edits, and neither counted nor listed the others.

## Fix

The revert passes over cancelled edits with the tracker of F1. If an edit of the target remains below a standing edit, it
undoes the newer ones and lists the key.

## Cost

Such a key counts both as reverted and as kept.

## Test

`the_revert_of_an_editor_undoes_or_lists_each_of_its_edits` in `cluster/reverts.rs`. The property test in
`cluster/edit_model.rs`.
