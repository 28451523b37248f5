# Switching a live table to a new layout

## Problem

In format 1, a table's geometry only grew, so deleting 90% of the records saved nothing. Format 2 adds a dictionary, which
a table that starts empty cannot have. Both need a whole new table under the same version chain, with no refusal and a
pause of edits below 5 s.

## Options

Unless a number is given, these were compared by argument, tests and the model.

| Question | Rejected | Chosen |
|---|---|---|
| Lifetime of a draft | Deleted at a restart, as first built: if all replicas restart after Raft commits the switch and before one applies it, nobody ever can. Skipping such an entry: a replica that did apply it has forked. | Durable, and held by a majority before the switch is proposed. |
| A change of leader | Resume: the successor needs the tail and the request. | Discard. The command or the policy starts again. |
| When a node discards a draft | After a timeout: a long publisher outage just after the commit makes every mirror take a snapshot. | On a leader's order, once the node has reached that leader's head. Replicas obey only a confirmed leader. |
| Readiness | A field of each receipt: replicas send none. | The leader polls every node's status. |
| The tail | Replay the log: it may be compacted, and its patches name old rows. | Compare the Merkle leaves of two versions, and diff the changed rows by key, so that moved records cancel. It advances between polls, so the pause reads only the last few rows. |
| A long tail | Slow the edits: an import would then hang on an operator that is down. | Fail the relayout. The automatic one waits until edits are few. |
| Whether to start by itself | Whenever the dictionary is empty: each leader of a random table would rebuild it. | Train on 1 MiB, measure on another, and check the real sizes again before the draft is written. |

## Measurements

1M x 1 KB of text, development build, load average 60 to 130 on 32 vCPUs, one run each.

| Tail | Result |
|---|---|
| About 400 edits, under 200 lookups/s | 0.3 s pause, no refusal; p99 rose from 144 ms to 1.9 s while the build competed for the host |
| 9,500 values | 2.0 s pause |
| 9,500 titles | Failed in the pause: the version had 117 MB, above the limit of 101 MB |
| 1,000; 2,200 titles, with a limit of 128 MiB | 4.1 s; 13.6 s pause |

I had bounded the tail by keys and value bytes, and guessed that the index was small beside them. But each word of a title
rewrites a list of several KB. The tail now also counts the index rows that changed, and fails before any pause. A first
limit of 64 MiB refused 1,000 changed titles, and 128 MiB paused too long. I chose 80 MiB between them, and did not
measure at that limit.

An empty table with an import of 20,000 records got its dictionary 13 s after the import. Deleting 90% of such a table and
relaying it out cut an operator's matrices from 6.9 MB to 1.9 MB, although the records grew by 12%: a dictionary trained on
2,000 records is worse than the old one.

## Left undone

- All downloads come from the leader. Mirrors could serve each other.
- The old dictionary is not tried as a candidate.
- The tail could be compressed before the pause, and applied in several versions.

## Relayouts that never came

The policy divided the changed bytes of both matrices by the records' row width, so nine titled edits a second looked
like an import. It now compares the leaves of the records matrix. That alone would not do for a table whose build takes
minutes, since the tail then outgrows a switch.

| Question | Rejected | Chosen |
|---|---|---|
| A long tail | Defer its titles: under steady edits every relayout would need another. Merge during the distribution: a node could hold an older draft of the same layout at the switch. | Merge the build's tail into a copy of the draft, before any node has it |
| An operator stops during an import | Only warn: the titles stay unsearchable for the whole outage | Write the records again without `defer_index`, which indexes them |
| Overlapping imports | Restart inside the job: again two drafts of one layout | The command repeats the job, which first waits until edits are few |

Release builds on four cores of a shared host, 60,000 text records of 200 bytes, one run each:

| Case | df4192e | Now |
|---|---|---|
| One deferred title, 9 titled edits/s | No relayout in 62 s | Indexed after 20 s |
| An operator is killed during an import of 30,000 titles | Exit 3 after 157 s, not searchable; the next import exits 3 | Exit 0 after 21 s, searchable |
| Imports of 30,000 and 150,000 titles at once | Exit 3 after 25 s, and 0 after 47 s | Both exit 0 after 51 s |

## Refusals on a shared host

A relayout of 1M x 1 KB at half the peak refused 0.7% of the lookups on 32 vCPUs. To reproduce it: 250,000 x 1 KB of text,
`--replicas 2`, all 24 nodes and the generator on four Zen 5 cores of a busy host, data in memory. The peak was 5,214/s
in stages of 3 s; the load is 2,600/s with edits, from 3 s before the relayout until 5 s after it.

A timeline by second cleared two suspects: the build, whose threads have the scan's niceness of 10, and the switch, after
which the p99 was normal within two seconds. Refusals began in the second in which the download did. Nine nodes verified the
draft on every core, and seven mirrors then encoded it, all at niceness 0: nine times the weight of a scan thread each.

| Transfer of the draft, one run each | Refused | Worst p99 of a second, ms |
|---|---|---|
| Normal priority | 21,223 of 165,592 (a formatter ran beside it) | 5,729 |
| A quarter of the cores, niceness 15 | 0 | 1,117 |
| The same at niceness 19 | 0 | 1,382 |
| Half of the cores, niceness 10, a pause of four times each step's run queue wait | 0 | 1,995 |
| The same at niceness 15 (two runs) | 0 | 573, 455 |
| Chosen: that, and one chunk at a time for each scan server (three runs) | 0 | 322, 422, 492 |

I had guessed that more niceness would remove the remaining peak. But it falls into the scan servers' load, whose cost is
in other threads: TLS, and page faults, which took 12% of the servers' CPU time on the scan threads themselves. Only a
slower transfer spreads those. A fixed rate or duty cycle would also slow dedicated hosts, where the tail's limits bound the
time that a distribution may take, so the pause follows the time in which the step had no core.

| Alternated, three runs each | Before | After |
|---|---|---|
| Refused | 5,000 of 189,790; 16,992 of 253,985; 4,194 of 207,043 | 0 of 171,957; 236,587; 218,368 |
| p99 of the run, ms | 5,000, the timeout | 191, 236, 253 |
| One mirror's download, s | 5.9, 5.2, 3.5 | 14.6, 16.2, 11.4 |
| Relayout, s | 67, 91, 73 | 60, 84, 78 |
| Relayout without lookups, s | 43, 36, 36 | 39, 36, 43 |

Two of the old binary's refusals fell into one second of the build, which has not changed. Left undone: faulting a draft's
pages in on another thread than the scan's.

## Rules and constants of release 0.4.0

### Relayout steps

A node without the draft takes a snapshot. A new leader discards a draft that no committed version uses, and the command
then starts again.

If every replica loses the draft before it has applied a committed switch, the next leader continues in the old layout once all
seven mirrors show that they lack that version. A switch holds no edit.

A scan server that lacks the memory for the current layout is awaited only if its operator has no other replica of a shard.
