# F289: imports widen rows that `--row-bytes` has fixed

## Found by

An independent model tester, who tried to break the fix of F19. Release 0.3.0 has it too.

## Symptom

Rows of 6,144 bytes became 6,912 with values of up to 4,000 bytes.

## Cause

Placement answered `ProbesExhausted` with wider rows, even if the width was fixed.

## Fix

With a fixed width, placement first adds rows: 1/32 of them, and then twice as many, until the record is placed.

A row accepts its candidates in the order of their signatures, so no eviction can make room for one record. Only a new row
count or seed changes its probes, and moving one of 32 probes moves about 3% of all records. One version cannot hold that for a
large table, so the added rows are limited to 32 MB of source rows, and placement widens beyond that.

In the placement tests' table, with values of 0 to 4,000 bytes in rows of 6,144, the width now held until 88,500 and 57,500
records (two seeds). Before, the script widened it within 8,000. The rest stays open. Refusing the edit until a relayout would
be worse than rows that are an eighth wider. A lower load for such tables was not tried.

## Cost

Such a version rewrote up to 116 MB of rows. The matrix was 67% to 69% full, and 61% just after widening.

## Test

`growth_keeps_a_fixed_width_of_which_records_fill_two_thirds` in `placement.rs`. The script with `--large` is the expected failure.
