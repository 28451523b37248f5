# F464: a hung disk blocked the second suspension

## Found by

A model tester, by reading. It was not shown on the real programs.

## Cause

A suspension was applied under the lock that the previous write still held.

## Fix

It applies first. Each write stores whichever suspension is then the newest.

## Cost

None.

## Test

`state_files::tests::suspensions_apply_during_a_hung_write_and_the_newest_is_stored`.
