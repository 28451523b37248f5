# F18: `editor add` deletes a token that may be valid

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After an unknown outcome the new file was deleted, and the old token had been replaced.

## Cause

The file was removed after every error.

## Fix

It is removed only after a definite rejection, and is fsynced with its directory before the request. No other command
removes a key or token that it has written.

## Cost

None.

## Test

`a_new_token_is_kept_if_it_may_have_replaced_the_old_one` in `cluster/corrections.rs`.
