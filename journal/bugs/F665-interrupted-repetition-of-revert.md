# F665: an interrupted repetition of an undone revert is not detected

## Found by

An independent model tester, in the fix of F642.

## Symptom

A revert was undone, run again and killed. The revert of the next import then published the dose that the first selects.

## Cause

Both runs share an id, so `list_partial_reverts` counted the edits of the undone one, and `was_marked` accepted its markers.
The check also ignored partial undos, and took a revert as undone although that undo was undone.

## Fix

A key's history is evaluated twice: as recorded, and as if every standing revert were complete. If the two disagree on an edit that
the rollback reaches, a restore is refused, and a revert keeps and lists the record. Edit counts are no longer compared, since one id
can write a key several times. A marker does not count for a run if it was undone before that run.

## Cost

Complete reverts of imports are checked too: while the history has one, each page of a restore or revert searches the key index
once more, and reads the history of that import's keys again. Not measured.

## Test

`after_interrupted_reverts_a_record_is_as_if_they_were_complete_or_is_kept_and_listed` in `cluster/edit_model.rs`.
