# Publisher: rejoining after an old, empty or damaged disk

## Problem

openraft documents a follower with an erased or rolled-back log as unsafe: it can help to elect a replica that lacks a
committed entry. A replica cannot tell that its disk is old. The table has up to 8 GB, and Raft must also deliver it.

## Options

| Option | Old disk | Empty disk | Cost |
|---|---|---|---|
| `allow_log_reversion` alone | unsafe | unsafe | none |
| Rejoin as a learner under a new node id (the first design) | not detected | safe | membership changes, id allocation, a bootstrap step |
| Vote bound at every start | safe | safe | a start needs both other replicas |

Only the vote bound was built. Old disks need it anyway, and an empty disk is just the oldest disk once every replica
writes the same first log entry. A learner would need the same two replicas, as the majority that adds it. The group is
therefore static, and addresses come from the deployment file. `an_erased_replica_does_not_elect_an_outdated_one` runs
the loss scenario from openraft's FAQ.

The Raft snapshot holds no rows. It names a version, and a replica copies signed versions or a table snapshot through
the routes that mirrors use. Applying an entry skips a version that the store already has, so the Raft log and the store
need no atomic commit, and either may be discarded alone.

## What openraft 0.10.2's source changed in the plan

- The core task awaits `append`, so an fsync there stops heartbeats. The log is in memory, with a writer thread.
- The suggested timeout of an append RPC derives from the heartbeat interval, which a 16 MB entry would miss. It is ignored.
- An append RPC is limited by entry count only. `limited_get_log_entries` adds a limit of 16 MiB.
- `enable_leader_restore` makes a former leader campaign at start without checking `enable_elect`. It is off.
- A follower waits for the lease (`election_timeout_max`) plus an election timeout: 1.35 to 1.8 s here.
- A leader without a quorum never steps down, and keeps renewing its followers' leases over a one-way link.
  `quorum_loss_probe_interval` is set.

## Failover

The longest acknowledgment at 20 edits/s, three runs each, on 100,000 x 1 KB with all nodes on one disk. The shared
32-core host had a load average of up to 188.

| Signal to the leader | Seconds |
|---|---|
| SIGKILL | 1.7, 1.9, 1.8 |
| SIGSTOP | 1.6, 1.9, 1.8 |
| SIGTERM (transfer) | 0.29, 0.36, 0.24 |

## Wrong guess

I took `ensure_linearizable` as proof that a session starts on the final head. It waits only for the commit index. The
fault harness (seed 58) damaged a leader's table while a proposal was uncommitted. The next session, in the same term,
proposed on the old head. Both entries committed, and no replica could ever apply the second. A session now starts by
committing a blank entry. The in-process test of this path did not hit the race on the old code in six runs.

## Rules and constants of release 0.4.0

### Failures

**Table versions order Raft logs,** since terms and indices recur after a recovery. A log that ends below a version
which another replica has committed cannot lead that replica, and is replaced by its checkpoint. So is a log that the
leader's does not continue. The replica keeps running, and keeps its table and history.
