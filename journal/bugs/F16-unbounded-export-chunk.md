# F16: very compressible values cannot be exported

## Found by

An independent model tester, on release 0.3.0.

## Symptom

An export of 1,100 padded values of 1 MiB failed, and took 4 GB on the leader.

## Cause

A chunk was sized by its compressed rows and decoded into one buffer.

## Fix

A task stops at 4 MiB of lines, and the rest of its records are decoded when those are sent. In the reproduction the leader
peaked at 118 MiB.

## Cost

None.

## Test

`an_export_of_very_compressible_values_stays_within_the_buffer_limit` in `group/large_transfers.rs`.
