# F29: an empty replica never copies the table below 8 Mbit/s

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Five failed attempts in 165 s, each from the first byte.

## Cause

A replica kept a least throughput of 1 MB/s.

## Fix

It uses a stall timeout of 20 s. A mirror, which may be slow on purpose, is still limited by the rotation's doubling timeout.

## Cost

None measured.

## Test

`impaired_links::an_empty_replica_copies_the_table_below_one_megabyte_per_second`.
