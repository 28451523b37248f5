# F148: the archive had no bound, and shrinking the history filled the disk

## Found by

An independent model tester, on release 0.3.0. A model reviewer had found that `the_file_stays_near_max_bytes` passed only
because its keys had been changed to repeat.

## Symptom

After `history.max_bytes` was lowered on a nearly full disk, the file grew from 170 to 249 MiB and every start failed. With
distinct keys, the test's file had 71 MB against a limit of 50.

## Cause

Every key that was ever edited kept digests, which no limit counted. A start expired the whole surplus in one transaction,
which cannot reuse the pages that it frees.

## Fix

Expiry works in steps of 4 MiB. The archive may have a quarter of `history.max_bytes`, and at least 4 MiB. It notes where it
passed half of that, and at the limit discards what precedes that point. Those requests become a gap, so an import reports
conflicts instead of undoing a correction.

No digest can be dropped without a gap: even a deleted key's protects the deletion from the next import.

## Cost

With a small `history.max_bytes` and many keys, old corrections become conflicts that need `--accept-gaps-before`. The
default allows 150 GB of digests.

## Test

`history::tests::the_file_stays_near_max_bytes`, with distinct keys again, and
`timeline_tests::a_lower_size_limit_shrinks_the_file_without_first_enlarging_it`.
