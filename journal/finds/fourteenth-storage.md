# Backlogs that are committed in batches

By an independent model tester, on commit 1377051 with busy, shared cores. Causes come from reading the code. "Fix" is a suggestion.
No run lost an edit, returned a wrong byte or went backwards.

## F951. (minor, new in 1377051) A replica that applies a backlog with slow reads reports a hung disk
R5, which reserves that state for a disk that hangs. `storage/long_batch_counts_as_hung_disk.py`. Each segment read of one follower takes
15 ms. The follower is paused during 80 requests of 16 small puts, and then resumes.
- It sets `tpir_publisher_disk_stalled` and fails `/readyz` for 19 s of a catch-up of 43 s; with reads of 10 ms, for 5 s. With 20 ms, steady
  edits and no pause, it was unready for over 20 s. 3 of 3.
- Commit afa598e reports no hang in the same three cases, and catches up about as fast. Release 0.3.0 was not run.
- Control, with the same disk and no backlog: no hang, once.
- `TpirPublisherDiskStalled` fires on one such sample, and advises replacing the disk if it recurs. From reading: a leader in that state ends
  its session, and no leader hands over to such a follower.
- Cause: `WRITE_TIMEOUT` (15 s) now covers all of `append_batch`, which reads the old rows of up to 64 versions under the writer's lock.
- Fix: end a batch after about a second.
- It needs a rotating or throttled disk, a table that is not cached, and over a thousand changed rows in one batch. Few users will meet it.

## F952. (minor) F822 remains for large versions
R4, R5. `storage/large_versions_are_not_batched.py`. Each fsync of one follower takes 100 ms, while one editor replaces values of 600 KB
three to six times a second. The other follower then crashes.
- The follower lagged by 36 to 198 versions in 8 of 8 runs. A mirror with the same disk stayed within 7.
- Edits paused for 6, 6, 9 and 15 s, in the four runs that made 80 edits after the crash.
- Control, with values of 60 KB: a lag of 3 and 5 versions, and a pause of at most 1 s. Earlier builds were not run; they have F822.
- `docs/replication.md` says that a slow fsync does not limit a node's rate.
- Cause: `select_successors` takes no proposal above 1 MiB, and a proposal includes the previous values. Each then costs four fsyncs.
- Fix: raise the limit and expire more history in a transaction, or state the limit. It needs far more than the production load.

## Tried without a find
`faults/random_backlog_faults.py` runs the clients and the checker of `random_faults.py`. Nodes with fsyncs of 20 to 120 ms are paused, and
fail while they catch up. It also checks that a node restarts with each version that it has reported, and reads the history after three handovers.
Its power loss reverts a random part of the unsynced writes to redb files only, and its full disk is an injected `ENOSPC`.

| Runs | Faults | Record |
|---|---|---|
| 5 of 80 to 110 s, one with `--all-nodes` | 183 pauses, 154 of them followed by a power loss, kill, full disk, failed fsync or failed reads | 4,808 edit requests, 5,363 lookups, 1,062 searches, 385 API reads, 961 history reads, 51 relayout requests |
| `random_geometries.py 5 130 1 --faults --rotations`, with fsyncs of 80 ms on two mirrors and a replica | 32 kills, pauses and lost disks; 6 rotations with retirement | 424 edit requests with values of up to 128 KiB, 2,759 lookups, 528 searches, 4 relayouts |
| A mirror 250 versions behind, with one source | 42 replies with a skipped, repeated, swapped or corrupt version or manifest | It reached the head, restarted intact and served the newest value |
| A mirror 5,000 versions behind, with fsyncs of 3 ms | None | It caught up in 4 s (afa598e: 136 s). Its scan server lagged by up to 256 versions and did not reload |
| Fsyncs of 60 ms, with values of 300 KB or requests of 100 values of 4 KB | None | A lag of at most 7 versions |

These records check B2 to B5, B9, C7, C9, C13, R1 for single nodes, R4, R6, R10, E1, E2, E4, E6, E18, S2 and the first clause of O12.
They do not check privacy, timing, capacity, the loss of every publisher disk (R2), disk bounds (R16), or the other editing and client promises.

## Leads
- After an injected `EIO` from fsync, a draft's download logs "stored data is damaged"; afa598e does too. The script now counts only errors.
  One earlier run flagged such words in a replica's log, which was not kept, so its cause is unconfirmed. Its record had no violation.
- A mirror now catches up faster than its scan servers. One that lags by over 2,400 versions reloads its matrix once the mirror compacts.
- From reading: SIGTERM waits for a batch like that of F951.
- Not tried: a power loss that also tears the high-water mark or a segment, a real full volume, history expiry within a batch, and five replicas.
