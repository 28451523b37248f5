# F346: a restore brings back a reverted edit that has expired

## Found by

An independent model tester, on the fix of F282.

## Symptom

An export had a dose that was reverted afterwards. Once its import had expired, the restore published it and listed
nothing.

## Cause

Only the revert checked the archive.

## Fix

`/v1/later-edits` makes the same check, and lists the key without an origin. The restore then keeps the record and lists
it.

## Cost

Such a record needs a `put`.

## Test

`a_revert_lists_a_record_whose_earlier_content_is_reverted_and_expired` in `history/tests.rs`.
