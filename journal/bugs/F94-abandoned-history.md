# F94: abandoned history hid real edits

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After `table recover --accept-loss-after`, a restored history listed the abandoned edits, omitted the real ones and had no
gap. A stale conditional put succeeded.

## Cause

A recovery uses request numbers again, and they were a batch's only identity.

## Fix

Each batch is stored with its manifest's `requests_hash`. Every read and write first checks the newest batches against the
store's request chain, down to one that is known to be of the same timeline. That is usually one batch. Batches of 0.3.0 have
no hash, and are checked by range and version.

- A contradicted batch moves to a table of unverified batches, and leaves a gap. It returns if the table is replaced again,
  as after a forgery. Deleting it would let a forged version erase the history.
- Only verified batches expire. An archive that the chain contradicts all the same is discarded, since digests cannot be
  separated.
- Replicas copy only from one whose table shares their requests.
- The store forgets requests after 2²⁰. When a copy closes the gap after an older batch, that batch is compared with the
  other replica's. If they differ it is removed, which moves the gap down by one.

Sending the hashes with copied batches was rejected: a replica that had itself copied old batches would have none to send.

## Cost

160 bytes for each version, and a few lookups for each read. The first start after the upgrade checks up to 2²⁰ batches.

## What remains

A backup that is more than 2²⁰ requests old, and whose successors no replica has, cannot be verified. It is listed, and the
gap after it refuses whatever would rely on it.

## Test

`history/timeline_tests.rs`, and
`history_recovery::a_history_file_with_the_same_numbers_and_other_edits_is_replaced_from_the_other_replicas`.
