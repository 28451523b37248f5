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

That held the width until about 60,000 records of 0 to 4,000 bytes in rows of 6,144. The second fix avoids the rejection instead.
From 2,048 rows, `estimate_unplaced_count` computes the probability `p` that a probe rejects a record of each size, and sums `p^32` over
the records. With a fixed width, genesis, relayouts and growth add rows while that sum exceeds 0.00001.

A limit of 0.001 was too high: one record was rejected at 137,500 records. Every insert and added row changes the probes of other records,
so a doubling of the table meets an estimated 50 times the sum. No limit makes the probability zero, since the directory's format
gives a key 32 probes. Such a record still adds rows or, failing that, widens them; refusing its edit would be worse.

## Cost

The matrix of that table is 60% full instead of 68%. A request that adds bytes to a table with a fixed width examines 2,048 rows once more.
A rejected record can still rewrite 116 MB of rows.

## Test

`growth_keeps_a_fixed_width_of_which_records_fill_two_thirds` and `a_fixed_width_holds_in_a_table_that_is_too_large_for_one_step_of_growth`
in `placement.rs`.
