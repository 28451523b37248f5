# F662: a revocation makes a complete revert look partial

## Found by

An independent model tester, in the fix of F642.

## Symptom

A credential had reverted its prefix of another's import, and was revoked. The revert of a later bad import then kept and listed the other
keys, and a restore was refused.

## Cause

The check read the reverting credential's prefixes from the table, and a revocation removes them.

## Fix

The history records that a revert was made with prefixes. For one by an earlier release, nothing shows that after the revocation,
so its keys are kept and listed until it is completed or undone.

## Cost

One byte of history for each edit of such a revert.

## Test

`a_revert_within_prefixes_stays_complete_after_its_credential_is_revoked` in `cluster/reverts.rs`.
