# F861: undoing one credential's revert cancels another's

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

Two credentials reverted one import. The revert of the first credential then published "5000 mg" again, unlisted.

## Cause

The second revert took the first one's edits for an earlier run of its own, and so left no trace on those keys.

## Fix

A revert skips its marker only behind a standing run of the same credential. The search for skipped keys applies the same rule.

## Cost

A second credential's revert writes each record once more, and bringing the import back takes the undo of both.

## Test

`a_revert_stands_after_another_editors_revert_of_the_same_import_is_reverted` in `cluster/reverts.rs`. The model in `edit_model.rs` has the new rule.
