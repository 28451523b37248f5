# F164: a revert that writes nothing is forgotten

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

An import overwrote a leaked credential's put, so `revert --editor` had nothing to write. A restore then repeated the put.
Reverting that import brought it back too.

## Cause

An edit counted as reverted only if the content hashes of a revert's edit led back over it. What a revert had selected was
stored nowhere else.

## Fix

Status now follows from selections alone: an edit stands unless a newer standing revert selects it. A revert writes each
key of its target once, unchanged if need be, so one key's history has all that this needs. Reverts and restores share
`Rollback`, which walks back to the newest standing edit, also beyond the target or the export. The order of reverts
therefore does not matter. Hashes only find gaps, and reverts whose targets have expired.

Marking only single edits, for restores, was tried first. It left the same fault in the revert of the covering import, and
in the restore of an export that has the put.

A revert of an import whose id is shared always names the editor, since a write that changes nothing has no hash to tell
them apart. A record that a later edit put back is listed unless every later edit did so, since one between them may have
carried over a field.

## Cost

Reverting an import that was overwritten takes as much time and history as reverting one that was not. A key that already
has a revert needs one more history entry read. A credential with prefixes leaves no such write where another's edit
lowered a rank; it lists the key.

## Test

`a_restore_repeats_no_edit_that_an_import_had_overwritten_before_its_revert` and
`reverts_give_the_same_records_in_either_order` in `cluster/reverts.rs`, and the random sequences of
`cluster/edit_model.rs`.
