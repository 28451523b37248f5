# F865: an interrupted revert within prefixes is not detected

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

A credential with prefixes was killed during a revert. A restore or another revert then published a dose that it selects.

## Cause

The history recorded only whether a revert had prefixes, so such a revert of another's edits always counted as complete.

## Fix

Each request of a revert stores the prefixes in a skippable frame, which replaces the flag of F662. One rule remains: a revert may be
partial for exactly the keys in those prefixes. For a revert by 0.3.0, the credential's current prefixes apply.

## Cost

The prefixes once for each request. A credential with prefixes can now hold up a restore, until its revert is completed or undone.

## Test

`a_revert_is_partial_only_within_the_prefixes_that_it_ran_with` in `cluster/reverts.rs`.
