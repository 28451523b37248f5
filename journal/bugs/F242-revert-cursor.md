# F242: a leader of release 0.3.0 rejects a revert's cursor

## Found by

An independent model tester, on the first fixes after release 0.3.0.

## Symptom

A failover during the upgrade ended a revert half-way, with exit code 2.

## Cause

Every cursor had a run number.

## Fix

The cursor of a first run has none.

## Cost

A later run still stops at such a leader, which would merge it with the first. The error says to run the command again.

## Test

`cursors_and_later_edits_keep_the_form_of_release_0_3_0` in `cluster/reverts.rs`.
