# K16: the known-answer check omitted the kernel's lookup tables

## Found by

The developers, by reading.

## Symptom

A flipped bit in a Four Russians table reaches only the queries that select its entry, so a lookup's failure depended on a share.

## Cause

The known-answer queries select few entries.

## Fix

The tables are read again after each use, and compared with the sum of what was written. A difference counts as a failed check.

## Cost

One more read of the tables, on CPUs without GFNI.

## What remains

A GPU's on-chip memory is not checked.

## Test

`a_flipped_bit_in_any_table_entry_is_reported_even_if_no_query_selects_it`.
