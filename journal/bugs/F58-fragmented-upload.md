# F58: a fragmented upload holds unbounded memory

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A body of 40 KB, in frames of one byte with ignored frames between them, took 320 MiB on every role.

## Cause

Each chunk was a slice of h2's read buffer and kept all of it allocated, while the budget counted only the chunk's
length.

## Fix

The budget copies each chunk of an untrusted upload, and charges 64 bytes more for it. That covers every route.

## Cost

One copy of each untrusted request body.

## Test

`buffer_budget::tests::chunks_of_an_upload_retain_no_read_buffer_and_count_with_their_overhead`.
