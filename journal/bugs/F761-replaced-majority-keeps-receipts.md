# F761: replaced majority keeps receipts

## Found by

An independent model tester.

## Symptom

Acknowledged edits can be lost if most publisher replicas are replaced in one step, and those that leave keep running against the
runbook.

## Cause

See the [tester's report](../finds/eleventh-core.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`storage/replaced_majority_keeps_receipts.py`, as an expected failure.
