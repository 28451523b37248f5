# F281: expiry forgets a revert that changed nothing

## Found by

An independent model tester, on the fix of F164.

## Symptom

After 95 days a reverted import stood again, and an outdated row undid an older correction unlisted.

## Cause

The archive kept only the newest edit of a credential that changed no field.

## Fix

The archive derives statuses before it discards a digest, and keeps every revert of an edit that it keeps. If a field
still differs from what its standing edits wrote, the edit that wrote it counts as a correction.

## Cost

The archive is larger for keys with reverts. Its format is the same.

## Test

`expired_reverts_still_cancel_their_targets` in `cluster/reverts.rs`.
It passes while any two parts of the fix remain, so each has a unit test too:
`the_archive_keeps_a_standing_edit_below_reverted_ones_and_the_markers_of_their_reverts`, and a row in `verdict.rs`.
