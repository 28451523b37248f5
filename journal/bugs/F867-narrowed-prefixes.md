# F867: a complete revert within narrowed prefixes counts as partial

## Found by

An independent model tester.

## Symptom

A credential lost a prefix and reverted its own import. Restores were then refused, and another revert kept a bad record.

## Cause

A revert of the credential's own edits always counted as one of all keys.

## Fix

That of [F865](F865-interrupted-scoped-revert.md).

## Cost

None beyond that.

## Test

`a_revert_is_partial_only_within_the_prefixes_that_it_ran_with` in `cluster/reverts.rs`.
