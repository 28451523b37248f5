# K27: without a publisher, five operators refuse lookups if one has lost its disk

## Found by

A model developer, by reading. Two independent model testers showed it on release 0.3.0, with a copied node directory.

## Symptom

All publishers and two operators are down. One of the other five restarts with a lost disk or from a copy, and reports no head.

## The part that is fixed

A mirror counted as lost whenever its table had been erased or damaged, even beside a complete high-water mark. That mark is at
least every version for which the mirror ever sent a receipt, so a table that has reached it is as good as one that was never
lost. The mirror now asks only whether its mark is complete and reached. A lost data volume, with the mark on another as the
documents advise, thus needs only four other mirrors. This costs nothing. The test is
`old_disks::erased_directory_beside_a_complete_mark_counts_as_an_old_one`, and the model has the action `EraseDirectory`.

## No fix exists if the mark is lost or copied too

Mirror 1 restarts with an empty disk, or a copy at version v. Mirrors 2 to 5 show v and its acknowledgment. Nothing else replies.

| | Execution A | Execution B |
|---|---|---|
| Newest acknowledged version | v | v + 1, over 60 s ago |
| Receipts for v + 1 | None | 1, 4, 5, 6, 7 |
| Mirrors 2 and 3 | Honest, at v | Honest, and were cut off meanwhile |
| Mirrors 4 and 5 | Honest, at v | Lie, and replay what they send in A |
| Mirror 1's copy | Current | Taken before v + 1 |

Operators 1, 2 and 3 have the same disks and receive the same messages in both, and so does a reader. B has two liars, one
restored disk and crashes, under which no lookup may be stale (B3, R3). So the lookup must be refused in B, and therefore in A.
A right answer ranks above availability.

Six receipts for each edit would put mirror 2 or 3 among those of B. Edits would then stop whenever two operators are down,
which R4 forbids.

## Left open

Without a publisher, each liar can delay a rebuild by one transfer at 16 MB/s, about 9 minutes for 8 GB. That is no
impossibility. Parallel downloads need the space for a table each, and resuming a snapshot from another source needs both to
hold the same version. Neither was built.
