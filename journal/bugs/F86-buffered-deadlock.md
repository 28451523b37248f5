# F86: lookups in `buffered` blocked the client

## Found by

An independent model tester, on release 0.3.0.

## Symptom

A lookup in the body of a loop over `buffered` lookups waited 30 s and was refused as `floor_storage`.

## Cause

A fair mutex was handed to a future that nobody polled. The root records had the same shape.

## Fix

`StorageQueue` waits for the mutex in a task of its own.

## Cost

One task for each access.

## Test

`storage_queue::tests::future_that_is_no_longer_polled_blocks_no_other_job`.
