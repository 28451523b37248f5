# F661: an older partial revert is ignored

## Found by

An independent model tester, in the fix of F642.

## Symptom

A revert had skipped a leaked dose that an import covered. After the revert of that import, a restore or the revert of the next import
published the dose.

## Cause

The check considered only the reverts after the export or the reverted import, but a rollback passes older edits that are reverted too.

## Fix

It considers every revert in the history. An older one counts only for an edit that was already covered at that version, since the record
of that version was published in spite of it.

## Cost

While the history has the revert of an editor, each page of a restore or revert searches the key index once more.

## Test

`neither_a_restore_nor_a_revert_brings_back_an_edit_that_another_revert_has_skipped` in `cluster/reverts.rs`.
