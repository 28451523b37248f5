# F283: the fourth reverted import of a field is forgotten

## Found by

Reading the code, during the fix of F164. A model tester then showed it on the programs.

## Symptom

After four reverted imports of one credential, a row of the oldest was written and not listed.

## Cause

The provenance of a key had three changes of each field, credential and status.

## Fix

It has 16 reverted ones. From that many since the last own import, any change of the field is a conflict.

## Cost

Larger replies for keys with many reverts.

## Test

`no_number_of_reverted_imports_lets_the_oldest_return` in `import/verdict.rs`.
