# F194: paused exports stop the edit API

## Found by

The test for F191, whose 64 streams could not all be opened.

## Symptom

While a few exports were not read, as in `tpir export | less`, every request of the edit API timed out.

## Cause

A stream read four chunks ahead, and nothing polled them while it waited for its client. Each kept one of the 16 permits
for blocking threads.

## Fix

Each chunk is a task, which returns its permit when it ends.

## Cost

None.

## Test

`open_streams_neither_block_the_owner_nor_outlast_their_credential` in `group/large_transfers.rs`.
