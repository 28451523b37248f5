# F765: two reset rounds refuse new readers

## Found by

An independent model tester.

## Symptom

If many endpoints reset their handshakes, up to 22% of new readers are refused as `overloaded` although idle replicas remain.
Release 0.3.0 refused none.

## Cause

See the [tester's report](../finds/eleventh-core.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`faults/two_reset_rounds_refuse_new_readers.py`, as an expected failure.
