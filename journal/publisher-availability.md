# Publisher: a dead replica, a restart and a hung disk

## Problem

With one of three replicas dead, restarting another stopped edits: the vote bound needs both peers. `tpir status` exited
with 0, and `TpirPublisherHasNoLeader` had no series to evaluate once all replicas were down. openraft also keeps a leader
that has lost its majority, so the gauge stayed at 1 with two of three down. A leader whose disk hung stayed ready.

## Group size

| Option | One dead and a restart | Cost |
|---|---|---|
| Three replicas, trusting the disk at a restart | survives | an old disk is undetectable, and loses committed entries |
| Five replicas, floor from 3 of 4 peers | survives | two more copies of the table |

We chose five. The local cluster keeps three.

**Wrong guess:** that three replies of four are as safe as two of two, since both intersect every majority. They
intersect every *complete* majority. Extending the model to five replicas gave a counterexample at once: replica 0 votes
for 1, loses its disk, and asks 2, 3 and 4, which have not heard of the election. Replica 1 then completes its majority
with the forgotten vote, and two leaders commit different entries. With all four replies the model holds (1,179,296
states; two candidates, one term and one loss, to keep the test short).

| Option | Empty or discarded log | Restored backup | Built |
|---|---|---|---|
| Always ask all peers | safe | safe | no: it is the original fault |
| An empty log asks all peers; any other waits 1 s more for the rest | safe | safe unless a running leader or candidate is unreachable | yes |
| Also require the leader that the replies name | misses candidates; blocks a full restart with a dead leader | the same | no |
| Incarnation numbers in every reply, so that a leader abandons a term whose tally is stale | safe | safe | no: it needs durable state and a way to end a term in openraft |

The remaining case is a documented limit.

## Hung disk

A probe fsyncs one byte each second, with a timeout of 4 s. Writes of the log and the table have 15 s, because a version
can be large, and they catch a hang that spares the probe. An overdue operation makes the replica not ready. It gives
up leadership only if another replica is ready, so that slow disks everywhere cause no elections.

Measured on a local cluster of 1,000 x 100 B, with a preloaded library that blocks `fsync` and `fdatasync` under one
path. A put starts with the hang. The new binary was a development build, on a loaded host.

| Binary | What hangs | Runs | Put, seconds | Hung replica in `tpir status` |
|---|---|---|---|---|
| f65740c | the data directory of replica 0 | 6 | 3.4 to 4.3 | leader, exit 0 |
| f65740c | the data directory of replica 1 | 1 | 23.5 | leader, exit 0 |
| new | the data directory of replica 0 or 1 | 9 | 3.4 to 3.9 | not ready, exit 5 |
| new | the table only | 5 | 3.3 to 3.5 | not ready, exit 5 (2 runs that waited 19 s) |
| new | `raft.redb` only | 5 | 0.2 | not ready, exit 5 (2 runs that waited 19 s) |

**Wrong guess:** that the old leader never lost its role. It did, through the check for mirror receipts, because the
followers served the version that it could not store. But openraft reports a new term only after it has stored the vote,
so the session never ended, and the status claimed leadership under the successor's term. Clients break that tie by replica
index, which would explain the one slow run. The session now ends on the stall itself.
