# F762: padded chain hides stored rotation

## Found by

An independent model tester.

## Symptom

With stolen former root and signing keys, five lying operators can pad a rival chain so that a restarted reader forgets a stored
rotation and returns a forged record.

## Cause

See the [tester's report](../finds/eleventh-core.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`servers/padded_chain_hides_stored_rotation.py`, as an expected failure.
