# F931: a revert within prefixes stays partial after its undo

## Found by

An independent model tester, in the fix of F865.

## Symptom

Restores were refused, and another revert kept a bad record.

## Cause

Only an undo without prefixes cancelled a partial revert.

## Fix

For each key, a revert counts if its prefixes contain the key and no revert that counts for that key undoes it.

## Cost

One pass over the list of reverts for each compared key.

## Test

`an_interrupted_revert_within_prefixes_is_not_partial_after_its_undo` in `cluster/reverts.rs`.
