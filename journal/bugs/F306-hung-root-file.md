# F306: a hung disk kept a scan server from applying root documents

## Found by

An independent model tester. The fix of F61 caused it.

## Symptom

With its fsync blocked, a scan server accepted a revoked key, and became unready at the next rotation.

## Cause

It wrote the document before it applied it, under the lock of all updates.

## Fix

A thread of its own writes the file, and an update waits at most 3 s for it.

## Cost

A server that restarts before a slow write ends must learn that document from another node again.

## Test

`cache_file::tests::a_hung_write_blocks_no_caller_and_completes_in_order`.
