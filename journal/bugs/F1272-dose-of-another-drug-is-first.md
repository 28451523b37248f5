# F1272: dose of another drug is first

Found by a model tester of the fixes.

## Symptom

`amlodipine 10 mg` lists "Amlodipine with atorvastatin 10 mg" first, and `codeine 30 mg` a combination product before the exact title.

## Cause

Release 0.4.0 had two of the four cases, and the fix of F1036 caused the others. Another drug or a colon could stand between the typed drug and its dose.

## Fix

A title that gives each number to the typed word precedes one that does not. A number after a colon belongs to the word that follows it. See [the decision](../typed-tokens-first.md).

## Test

`dose_of_another_drug_is_neither_first_nor_exact`
