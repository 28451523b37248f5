# F249: a restore replays two reverts in reverse order

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

Two imports preceded an export, and both were reverted. The restore published the older one again.

## Cause

The tracker reported reverts with unknown targets oldest first, and the restore expected newest first.

## Fix

The fix of [F164](F164-revert-without-trace.md): a restore replays no revert, and starts from the newest standing edit.

## Cost

None.

## Test

`a_restore_preserves_two_reverts_of_exported_imports` in `cluster/reverts.rs`.
