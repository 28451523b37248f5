# F282: a revert brings back a reverted edit that has expired

## Found by

An independent model tester, on the fix of F164.

## Symptom

Reverting the import that covered an older, reverted and expired one published the older row, and listed nothing.

## Cause

The rollback read only stored entries.

## Fix

It checks the newest archived change too. The record before that is gone, so the revert keeps the present one and lists
it.

## Cost

Such a record needs a `put`.

## Test

`a_revert_lists_a_record_whose_earlier_content_is_reverted_and_expired` in `history/tests.rs`.
