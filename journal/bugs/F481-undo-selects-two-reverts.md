# F481: the undo of one revert selects two

## Found by

A model developer, while reading for F482. The script confirmed it.

## Symptom

Two credentials used one import id. The second reverted both imports, undid the revert of its own, and reverted that
again. Readers got the first import's bad dose.

## Cause

`revert:revert:ID@EDITOR` names the undo both of `revert:ID@EDITOR` and of what that editor wrote as `revert:ID`.

## Fix

The revert of an import gets a run number if that import's editor has written `revert:ID`. For ids that are stored
already, a revert of an import selects, on each key, only the import of the newest edit that matches.

## Cost

None.

## Test

`undoing_a_revert_leaves_the_revert_of_another_import_with_the_same_id` in `cluster/reverts.rs`, and a row of
`a_revert_cancels_exactly_the_edits_that_it_selects` in `standing.rs`.
