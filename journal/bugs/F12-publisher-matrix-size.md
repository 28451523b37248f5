# F12: one record multiplies the matrix

## Found by

An independent model tester, on release 0.3.0. This file covers the publisher.

## Symptom

A 500 KB record took a 20 MB table's matrix to gigabytes, and a 13 KB one passed `edits.max_table_bytes` fourfold.

## Cause

Widening keeps the number of rows. The checks covered the traffic of a lookup and the bytes of the records, but not the
matrix.

## Fix

A put or reservation is refused if the matrix would exceed `edits.max_table_bytes`, or if widening takes it beyond its
natural size by half and by 512 MiB. No option overrides that. The message names a relayout to fewer, wider rows, which the
operators load before it is used. The edits that arrive during a relayout pass the second check against the new layout.

Comparing with the present matrix would let steps add up, and comparing with the stored records alone would refuse puts into
reserved capacity. The base is therefore also the size that the present row count has at the automatic width. 512 MiB is
above the 380 MB that a 13 KB record can add, so such records still need nothing.

## Cost

A very large record needs a relayout first. `edits.max_table_bytes` binds a little earlier, as it already did for a
relayout.

## What remains

After a very narrow `--row-bytes`, the row count overstates the natural size, and several confirmed steps can add more.

## Test

`a_record_that_would_multiply_the_matrix_needs_the_relayout_that_the_refusal_names` in `cluster/row_width.rs`,
`a_put_that_would_widen_the_matrix_beyond_the_table_limit_is_refused` in `group/large_transfers.rs`, and the unit tests of
`leader/row_width.rs`.
