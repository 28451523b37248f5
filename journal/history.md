# History, revert and key prefixes

## The problem

Nobody could tell who changed a record. Restoring an export after a bad release undid a later dosage correction without a
word. The history has to be as durable as an acknowledgment, hidden from operators, and independent of the layout.

## Where it lives

| Option | Why not |
|---|---|
| In the signed version, encrypted | It would survive the loss of every publisher disk. But operators would store 90 days of it, snapshots would carry it, and the owner would have one more key to rotate. |
| Derived by each replica from the patches | A replica that catches up by snapshot never sees them, and they name no editor. |
| **In the Raft entry, beside the version** | Chosen. A majority has fsynced it before the acknowledgment, with no further fsync. |

Only the chosen one was built. Each replica copies a batch into `history.redb` without an fsync, concurrently with the
table's append, and fsyncs the file before a Raft checkpoint. Until then, a restart replays it from the log.

Version numbers cannot show what is missing, since they jump at each epoch and relayouts have no edits. The manifest's
`request_count` can: a batch covers a range of requests, and the gaps are the complement. The same ranges drive the copy
from other replicas, the readiness check and the `gaps` of each reply. Each request of an import also records how many
edits preceded it, so a partly expired import is recognised.

Previous values are compressed with Zstandard level 1, in chunks of 32 KiB and without a dictionary. Keeping the stored
bytes would be smaller and free, but every replica would need every old dictionary, even one that it skipped by snapshot.

The key index is split into partitions of 65,536 keys, so that an import's random insertions rewrite the pages of one
partition. A lookup probes each partition, about 1,000 after 90 days of production. That is why an ordinary import does
not look up the history of its keys, and `--keep-edits-after` is an option.

## Revert

A content hash alone cannot tell that an editor confirmed the imported value, or changed it and changed it back. So the
history decides what is a later edit, and the hash is the precondition that covers races and gaps. The revert keeps no
state: a record that already has its former content is counted and skipped. An import and its own revert cancel out, so
releases can be undone in reverse order. Pages are sequential, which makes a revert two to three times slower than its import.

## Key prefixes

They follow the token hash in the credential's record. An old record thus means every key, and a recovery from the mirrors
keeps them. The sequencer checks them in the version that it plans, before any precondition.

## Cost

Development builds, a local cluster on one disk, and a 32-vCPU host with a load average of 65 to 490 from other work.
`tpir import` changed every value of 100,000 untitled text records of 1 KB; then `edit_benchmark --rate 8` ran. Each row is
one pair of adjacent runs, without / with the history.

| Chunks compressed | Import | Versions | CPU of three publishers | Edit p50 |
|---|---|---|---|---|
| On the thread pool, for each request | 12.4 / 23.6 s | 16 / 31 | 39 / 56 s | 34 / 37 ms |
| | 15.5 / 20.0 s | 17 / 29 | 56 / 57 s | 36 / 50 ms |
| | 10.9 / 12.7 s | 15 / 17 | 54 / 58 s | 23 / 32 ms |
| On one thread, beside the planning | 9.8 / 33.5 s | 14 / 35 | 50 / 56 s | 13 / 55 ms |
| | 7.7 / 9.1 s | 13 / 14 | 50 / 54 s | 14 / 20 ms |
| | 8.9 / 18.5 s | 13 / 18 | 49 / 64 s | 21 / 33 ms |

The history was slower in every pair, by 16% or more. The noise is larger than that: compilations ran beside rows 1, 2 and
4. The doubled number of versions suggested that chunks waited in the thread pool behind the compression of queued
requests, hence the second design. These runs show no gain from it. The cost needs a quiet host and a release build. If it
stays, the next step is to let the acknowledgment stop waiting for the insertion, which its durability does not need.

102 MB of previous values counted as 58 MB, in a file of 71 MB with 44 to 60 MB allocated. Extrapolated, 90 days of 30,000
edits an hour of 4 KB need 130 to 150 GB or more, so the default `history.max_bytes` of 100 GB would hold at most about 65 days.
Reverting the import took 30, 31 and 42 s, and `tpir history` 0.05 to 0.10 s.

## Unedited since a version

The hash was not enough: a deletion that overtook a queued revert left the key absent, as the revert expected, and was undone.
`if_unedited_since` asks the history instead. The handler checks up to the newest version and raises the precondition to it, so the
sequencer reads only what was committed while the request was queued. A check wholly in the sequencer would let one request with an
old version probe 1,000 partitions while every edit waits; it was not built.

A revert used to plan its page again whenever one key had changed. The sequencer now skips those keys and applies the rest.

## Revert speed

Release builds, a local cluster on four cores of a shared host, 60,000 titled text records of 1 KB. One run each.

| Revert | df4192e | Now |
|---|---|---|
| 1,000 changes, while four editors put the same keys | 49.6 s, and the editors had finished first | 1.2 s |
| 2,000 deletions: time, CPU of the publishers | 3.9 s, 5.3 s | 3.1 s, 4.3 s |
| 20,000 deletions | 52.6 s, 100.5 s | 22.1 s, 35.0 s, with the relayout |

I expected the cost of deletions in the history's key index, or in growth without a reservation. Without titles, ten times the
deletions cost seven times the CPU, and the profile showed compression. Each page rewrote most of the search index. A large revert now
defers its titles to one relayout, as an import does. Changed titles cannot be deferred, and still cost that much.

## Expiry

| Fault | Chosen | Not chosen |
|---|---|---|
| A revert's entries expired its import | Each replica keeps a batch for an hour after the newest request of its revert, up to twice the limit | A pin in the leader's memory, which a failover loses |
| One import expired everything | Half of the limit needs confirmation | A minimum age, which would stop every import of a busy table with a small limit |
| A full disk stopped all replicas at one version | The leader keeps a reserve, and refuses imports before single edits | Expiring by free space, which lets any other file on the disk erase the history |

## Author and reason

A new field in a chunk would make the Raft entry unreadable to the previous release during an upgrade. The note is a Zstandard
skippable frame before the entries, which that release stores and decompresses unchanged.

## Disk use

Five imports each rewrote a table of 56,000 random records of 1 KB. Allocated MiB after the fifth:

| File | df4192e | Now | Change |
|---|---|---|---|
| A mirror's directory | 335 | 159 | The log retained 256 MiB whatever the table's size; now half the table, and at least 32 MiB |
| `raft.redb` | 549 | 109 | Compaction counted entries, of about 18 MB each; now bytes too |
| `history.redb` | 545 | 316 | A chunk ended just above 32 KiB, and redb rounded it to 64 |
