# F442: old marks and floors stop a recreated deployment

## Found by

An independent model tester.

## Symptom

Every publisher and mirror exits, and former readers are refused.

## Cause

The procedure named neither file. Both errors are deliberate.

## Fix

The runbook names them.

## Cost

None.

## Test

The script, which deletes what the runbook names. No code changed.
