# F482: two reverts by release 0.3.0 have one name

## Found by

An independent model tester, by reading. The script confirmed it.

## Symptom

After the upgrade, undoing either revert was refused with "name one of revert:1:weekly@cms, revert:1:weekly@cms".

## Cause

Release 0.3.0 stored `revert:ID`, and `revert:ID@EDITOR` once the id was shared, both without a run number.

## Fix

If both are stored, the first is run 0.

## Cost

None.

## Test

`history::tests::two_reverts_of_one_import_by_release_0_3_0_have_distinct_names`.
