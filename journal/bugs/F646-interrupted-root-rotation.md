# F646: an interrupted root rotation left the old client file

## Found by

An independent model tester. The fix of F446 was incomplete.

## Symptom

After `rotate-root-key` was killed, its repetition said "is not the current root key", and `client.toml` still trusted the former key.

## Cause

The key was checked before the files were completed.

## Fix

The files are completed first, which needs no key.

## Cost

None.

## Test

`revocation::repeating_an_interrupted_root_rotation_completes_the_client_file`.
