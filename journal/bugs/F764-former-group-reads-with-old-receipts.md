# F764: former group reads with old receipts

## Found by

An independent model tester.

## Symptom

Removed publisher replicas that keep running can export a stale table for 4 s after the mirrors have left them.

## Cause

See the [tester's report](../finds/eleventh-core.md).

## Fix

Open. No fix was tried.

## Cost

None.

## Test

`storage/former_group_reads_with_old_receipts.py`, as an expected failure.
