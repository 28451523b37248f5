# F142: a credential with prefixes cannot revert its deletion of a ranked record

## Found by

An independent model tester, on release 0.3.0.

## Symptom

The revert exited 3 and left all its bad rows.

## Cause

The check against raising a rank compared with the current record, which was absent.

## Fix

The revert of a credential's own edits may restore a rank. That of another's still may not.

## Cost

None.

## Test

`a_credential_with_prefixes_restores_only_a_rank_that_it_removed` in `cluster/reverts.rs`.
