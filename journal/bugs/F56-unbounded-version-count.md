# F56: one operator's reply takes 6.7 GB on honest mirrors

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A reply of the allowed 128 MiB held 67 million empty versions. Mirrors with 3 GiB aborted.

## Cause

The whole list was decoded before the first signature check. An empty version has 2 bytes on the wire and 56 in memory.
A snapshot's `row_lengths` had the same flaw, with a factor of 28.

## Fix

Both lists are decoded with a limit on their count, which no honest source reaches. The other decoders of replication
were read: changes are hashed before they are parsed, and leaf hashes and request batches take at most about twice their
bytes, before the growth of their vectors.

## Cost

None. The wire format is the same.

## Test

`replication::tests::replies_with_more_elements_than_any_source_sends_are_malformed` in `tpir-protocol`.
