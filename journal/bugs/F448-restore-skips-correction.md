# F448: a restore leaves a bad import in place of a correction

## Found by

An independent model tester.

## Symptom

The exported dose was reverted and had expired. The restore listed the key, but left the bad import that had overwritten a
later `put`.

## Cause

The fix of F346 skipped such a key altogether, since its base is unknown.

## Fix

The standing single edits are repeated on the current record instead. The key is still listed as possibly edited in a gap,
because its other fields may come from an import.

## Cost

None.

## Test

`a_restore_repeats_the_correction_of_an_exported_record_that_is_reverted_and_expired` in `cluster/reverts.rs`.
