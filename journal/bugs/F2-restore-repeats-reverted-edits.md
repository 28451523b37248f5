# F2: a restore repeats reverted edits

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`--keep-edits-after` wrote a revoked credential's edits again, although they had been reverted.

## Cause

The replay took every edit without an import id and dropped every edit with one, and a revert has one.

## Fix

The publisher's search for later edits and the replay both use the tracker of F1. The same mistake had a second form: an
edit that the export holds, and that was reverted afterwards, came back. Such a revert now counts as a standing edit.

## Cost

The publisher decompresses the edits of each key that has a single edit or a revert since the export.

## Test

`a_restore_brings_back_no_reverted_edit` in `cluster/reverts.rs`. The property test in `cluster/edit_model.rs`.
