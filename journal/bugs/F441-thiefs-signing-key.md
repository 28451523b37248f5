# F441: no mirror starts after the recovery from a stolen root key

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

Every mirror waits for a root document that names the thief's key.

## Cause

The procedure omitted the tables and marks with that key. A node cannot tell them from those of a key whose root document it has
lost, so it must not discard them by itself.

## Fix

The runbook has such nodes erased with their marks.

## Cost

Those nodes copy the table.

## Test

The script, which follows the completed procedure. No code changed.
