# F446: an interrupted revocation left old files

## Found by

An independent model tester.

## Symptom

After `revoke-certificate` was killed, its repetition said "revoked already", and `editor.toml` trusted the revoked key.

## Cause

`deployment.toml` was written first, and the check of it preceded the other writes. Retirement had the same flaw.

## Fix

`client.toml` is written last. Every command that needs the root key first rewrites both files if its serial is old.

## Cost

None.

## Test

`revocation::repeating_an_interrupted_revocation_completes_its_files`.
