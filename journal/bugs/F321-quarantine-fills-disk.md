# F321: restoring a quarantined history filled the disk

## Found by

An independent model tester, who tried to break the fix of F201.

## Symptom

With a history larger than the free space, every replica exited at each start.

## Cause

The large file was copied into its small replacement.

## Fix

If the copy would not fit, the two files change roles and the replica exits once. The free space is also measured after each batch
from a peer, instead of once a second.

## Cost

One more restart.

## Test

`history_recovery::a_former_history_whose_copy_would_not_fit_is_moved_back`.
