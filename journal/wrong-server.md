# Connections that reach the wrong server, and replicas that move

## Problem

Two replicas restarted with each other's addresses while their names were stale for 5 s, and edits never resumed. The Raft clients kept
their connections to the wrong replicas, which refused every request, and a name was resolved only for a new connection. All replicas
have the owner's certificate, so TLS does not tell them apart. The same held for mirrors and scan servers of one operator.

## The mechanism

`HttpClient` *retires* a connection: its open requests complete, and the next one resolves the name again. These facts retire it:

| Fact | Why it is needed |
|---|---|
| The name no longer resolves to the connected address. A connection in use checks once a second. | A mirror that reaches the wrong replica gets valid replies. It also works against a server of 0.3.1. |
| Status 421 (another replica or table) or 404 (another role) | Behind a proxy, the name never changes. |
| A new process replies for a replica's index | The replica's other connections carry no target. |
| An editor gets `not_leader`, or finds one replica at two addresses | Its requests carry no target either. |

Scan servers already connect to each other by address, and resolve names every 2 s. Readers do not repeat the resolution.

| Rejected | Reason |
|---|---|
| A target index in every request | The lists of mirrors and editors may be longer, shorter or in another order than the group's. |
| A maximum age for every connection | Handshakes and slow starts on healthy links, forwarded queries among them, and recovery takes that age. |
| Retiring after any error status | An overloaded server would get more handshakes. |

Wrong guess: that 421 and the name would be enough between replicas. With proxies, Raft recovered, but a follower's replication client
stayed on the wrong replica, never saw the leader, and never completed its high-water mark.

With the connections fixed, edits still took 3 to 4 s to resume if the third replica had led. It waited three leases for a majority to confirm its
term before it gave its vote bound, although that majority was waiting for the bound. It now ends its session at once if it already lacks a majority.
On a busy host, seven runs then took 0, 3, 1, 3, 0, 1 and 0 s. In the three whose logs were read, the replicas joined within 60 ms.

The slow runs come from `quorum_loss_probe_interval`. One lease (0.9 s) after its last quorum, a leader sends nothing for 2.7 s, then sends for 2.7 s, and so on. That lets
followers elect another if the leader can send but not receive. Both followers were killed and started again, without any stale name:

| Seconds until the start | The leader's phase | From the start to an acknowledged edit | From the kill |
|---|---|---|---|
| 1.0 | Silent until 3.6 s | 2.78, 2.81 s | 3.78, 3.81 s |
| 2.5 | The same | 1.24 s | 3.74 s |
| 4.0, 5.0 | Sending | 1.11, 1.13, 1.28 s | |
| 6.4 | Silent until 9.0 s | 2.51, 2.56 s, under a new leader | 8.92, 8.97 s |

openraft allows no less than two leases, and has no call that ends a silent phase. The logs of two runs showed where the time went:

| Seconds | Cause |
|---|---|
| 0.9 | The leader tried to confirm its term before it gave its vote bound, although its lease had long expired. |
| Up to 1.5 | A restarted follower honours its old leader's lease for 0.9 s, and then waits an election timeout. |
| 0.1 | The new session. |

A leader whose lease has expired now replies at once, and first steps down by voting for another replica in the next term. The joining replicas
adopt that vote from the bound, so they honour no lease. One election timeout (0.45 to 0.9 s) and the new session remain.

In 24 runs, edits resumed after 0.24 to 1.15 s, with a median of 0.71 s and one run above 1 s. The two replicas were killed or terminated, and their names were stale
for 0 to 7 s. When the remaining replica had led, it took 0.63 to 0.98 s, against 1.41 and 2.60 s in two runs before. This was a development build on four cores
that a test suite also used, on a host with a load average of about 80.

Wrong guess: that an election would take as long as the silence. That holds only while the followers honour the old lease.

| Rejected | Reason |
|---|---|
| The leader campaigns again | openraft ignores that call on a leader. |
| Transferring leadership | A follower that lacks the last entry ignores it, which is the usual case under load. |
| Campaigning as soon as a replica joins | It would save the election timeout, but needs a second schedule of elections beside openraft's. |

Limit: behind a stale *proxy*, a mirror may keep two connections to one replica. The replica that it misses transfers leadership.

## Moves (F911, F914)

Both bugs came from a replica that knew only the old address until its restart, although the owner had already put the new one into its
deployment file. The replica now reads that file when an unknown process calls. If the call back at the file's new address reaches that
process, it closes its connections to the old address, uses the new one, and states the new group to the mirrors. A restart has the same effect,
so neither the vote bound nor the [mirrors' rule](publisher-groups.md) changes. The moved replica needs both others of three to join, so both
have left the former group by then. Each delays its reply by 2 s, so that the mirrors have seen it leave before it may crash.

| Rejected | Reason |
|---|---|
| An address that the sender states | A stale host that boots with its old file would take the index from the real replica. |
| Switching as soon as the file changes | It cuts the replica off between the edit of the file and its move. |
| A vote bound without a call back | See [F914](bugs/F914-crash-during-move.md). |

## F93

Connections that follow a name could alternate between two live processes with one index, and each could then form a majority with one other
replica. Replies therefore name their process, and a replica never counts a process again once another has replaced it. The call back uses a new
connection, so a refused sender cannot disturb the heartbeats. A reply of 0.3.1 names no process, and is accepted as before.

## Cost

One name resolution a second for each connection in use that has a name. One file read and one handshake for each request of an unknown process.

## Rules and constants of release 0.4.0

### Failures

**A replica is the process at its address.** Every Raft request names its sender's index, its sender's process and its
target. The receiver calls back once, and refuses a sender that it does not reach at that index's address. A process with
a wrong `replica_index` thus never joins, and logs why. Replicas must be able to connect to each other in both directions.
Once another process has taken an index, the requests and replies of the former one never count again. If the deployment
file has a new address for a replica, the others switch to it when that replica calls from there, without a restart.

**A stale name costs only time.** On every link between nodes, and from an editor, a connection in use is replaced within a
second after its name has moved to other addresses. It is replaced at once after status 421, with which a node refuses a
request for another replica or table, or after status 404.
