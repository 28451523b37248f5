# F243: the restore of release 0.3.0 fails against newer publishers

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

It claimed that the history had expired.

## Cause

`/v1/later-edits` had begun to list reverts, which the old command does not expect.

## Fix

It lists them only with `include_reverts`.

## Cost

The new command's restore needs upgraded publishers, which is the order of the upgrade.

## Test

`cursors_and_later_edits_keep_the_form_of_release_0_3_0` in `cluster/reverts.rs`.
