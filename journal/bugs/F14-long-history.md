# F14: an import times out on a long history

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After 17 million edits of its 10,000 keys, each provenance request took 38 s against a 30 s timeout.

## Cause

The request decompressed every edit twice on one thread, and did so again for each page of 1,500 keys.

## Fix

Selecting keys decompresses nothing, the one remaining pass runs on several threads, and a page has up to 32 MiB. While the
pass advances, the publisher sends a space every 2 s, and the client times out only when nothing arrives. A disconnect
cancels the pass.

Smaller pages of keys were rejected: a chunk holds many keys, so in the worst case each page decompresses the whole history
again. Stopping at a key's eighth change is wrong if those changed another field than the row does.

## Cost

The work of one request still grows with the history of its keys. Its memory does not.

## Test

`only_an_interval_with_progress_sends_a_space` in `api/long_reply.rs`, and
`a_reply_times_out_when_it_stops_and_not_when_it_is_long` in `group/large_transfers.rs`.
