# F722: a reader gave up after five reset handshakes

## Found by

An independent model tester. The fix of F501 caused it.

## Symptom

One of each operator's two replicas was a proxy without a backend. 3% of new readers were refused as `overloaded`.

## Cause

A reader that five operators had reset tried no second round. A reset does not prove overload.

## Fix

That rule is removed.

## Cost

A shed reader makes 12 connections again instead of 5, which lowers the goodput in F501's case.

## Test

`faults/reset_replicas_refuse_new_readers.py`, and the test of [F765](F765-two-reset-rounds-refuse-new-readers.md).
