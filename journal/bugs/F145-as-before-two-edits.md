# F145: `--as-before` undoes two edits of one version

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Two credentials put one key in the same version. Undoing the second also undid the first.

## Cause

The command took the record before the version's first edit.

## Fix

With several edits it refuses and lists them, and `--edit-number` selects one. Ending a version before a second edit of a
key would not have helped with stored history.

## Cost

None.

## Test

`put_as_before_needs_a_number_for_one_of_several_edits_in_a_version` in `cluster/reverts.rs`.
