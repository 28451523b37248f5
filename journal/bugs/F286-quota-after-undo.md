# F286: the undo of a revert leaves the quota unchanged

## Found by

An independent model tester, on the fix of F164.

## Symptom

After a revert and its undo, a credential had its records back and a usage of 0.

## Cause

The undo's target is the administrator's revert, and an administrator has no quota.

## Fix

A revert follows the chain of targets to the first editor with a quota.

## Cost

`revert --editor` of the administrator does not follow the reverts that it undoes; `tpir editor quota` corrects the limit.

## Test

`a_revert_by_another_credential_returns_the_quota` in `cluster/reverts.rs`.
