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
- A chosen row width is not stored, so an automatic relayout replaces it.
- The tail could be compressed before the pause, and applied in several versions.
