# F541: a confirmation has no effect after three imports

## Found by

An independent model tester, in the fix of K36.

## Symptom

After another credential has imported a field three times, a feed that has caught up still exits with 3 at its next change.
Nothing is lost.

## Cause

`may_omit_corrections` is set at the retained count, which is three for imports.

## Fix

Open.

## Cost

None.

## Test

`confirmation_fails_after_three_imports.py`, as an expected failure.
