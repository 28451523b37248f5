# F663: a missing column confirms the removal of its field

## Found by

An independent model tester, in the fix of K36.

## Symptom

A pharmacist cleared a keyword. A file without that column confirmed this, and the next file overwrote it instead of getting a conflict.

## Cause

A field that the row omitted counted as confirmed if it was empty.

## Fix

An omitted field is never confirmed.

## Cost

A removed title is confirmed only with `--delete-missing-titles` or `--no-title`.

## Test

`a_file_without_a_field_does_not_confirm_its_removal` in `cluster/corrections.rs`.
