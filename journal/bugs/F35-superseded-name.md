# F35: a second `superseded-N` of one number stopped every start

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`Directory not empty`, at every start of a mirror whose restored table was superseded again.

## Cause

The directory was named after the table's generation, which a restore repeats.

## Fix

The store takes the first absent or empty directory from that number on.

## Cost

None.

## Test

`high_water_mark::table_that_is_restored_and_superseded_again_is_kept_beside_the_first`.
