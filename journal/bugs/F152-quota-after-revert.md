# F152: a reverted import still counts toward the quota

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After an administrator's revert, a translator with no records had used 6,000 of its 10,000.

## Cause

Only the caller's quota was charged.

## Fix

A revert by a credential without prefixes applies its usage to the quota of the editor whose edits it undoes.

## Cost

None. See [F286](F286-quota-after-undo.md) for the undo.

## Test

`a_revert_by_another_credential_returns_the_quota` in `cluster/reverts.rs`.
