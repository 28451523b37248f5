# F163: two reverts of an editor share an id

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

Undoing `revert --editor` also undid an earlier one that differed only in `--before-version`.

## Cause

The id omitted that version.

## Fix

The id is `revert:@EDITOR:AFTER-BEFORE`, and so states the whole selection.

## Cost

A revert by release 0.3.0 counts as one without `--before-version`, on the keys that it wrote.

## Test

`reverts_of_an_editor_up_to_different_versions_are_undone_separately` in `cluster/reverts.rs`, and the random sequences of
`cluster/edit_model.rs`.
