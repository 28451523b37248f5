# Restored data directories, and recovery that finishes

[signed-acknowledgments.md](signed-acknowledgments.md) has since replaced the two tiers of evidence.

## Problem

Three reproductions on f65740c:

1. Mirrors 1-3 restored from a backup and mirrors 6 and 7, which had been stopped, formed five "intact" mirrors and served
   an old version. The intact flag lived in the data directory, so the backup restored it.
2. Empty publishers accepted those five, and mirrors 4 and 5 then deleted the only copies of acknowledged edits.
3. With operators 6 and 7 down and mirror 5 on a new disk, a restarted leader waited for five intact mirrors, and mirror
   5 waited for the leader.

The first two ask for more waiting and the third for less. Both become possible once a node can tell whether it has
lost anything, which needs state that a backup does not restore.

## Options

These were compared by argument, tests and the model checker, not by timing.

| Question | Rejected | Chosen |
|---|---|---|
| Detecting a restore | The inode of the store: block-level snapshots keep it. A mark written in the background: a restore by one version goes unseen after a crash. | The signed manifest in a file outside the data directory, fsynced before the version is exposed. Two slots, so one fsync for each version. |
| A peer that shows a newer manifest | Wait until it delivers: a liar with one unacknowledged version blocks every restart. Only a timeout: a slow snapshot of 900 versions loses. Signed acknowledgment certificates: exact, but every node must store and relay them. | Two tiers. Version v proves that v - 100 had five receipts, so that is awaited forever. The rest is awaited until that peer's transfer fails, and for at most 4 s; see [fault-campaign.md](fault-campaign.md#restoring-the-strict-tests). |
| A client that saw a newer manifest | Relay it to the operator: anyone could then make mirrors wait. | Not used. |
| A mirror's catch-up without a leader | Final, as before: a partition that heals leaves it stale until a snapshot arrives. Revocable forever: a lagging mirror would keep ending its leases. | Revocable once for each source, until a leader confirms it. |
| The leader's quorum | Seven after every cold start: one power cut with an operator down stops edits. Five replies always: restored publishers lose edits. | Three levels, from the Raft log and the marks. |
| "New table" | A flag in memory: a restart before the first edit needs all seven. No exception: a table cannot start with five operators. | A marker bound to its inode and birth time, which is exchanged for a mark at version 1. |
| A second `table create` | Probe the network during `create`: it runs offline. Compare hashes only in the leader: an empty mirror has copied the wrong table by then. | Serve nothing until five mirrors show no other manifest. The leader and mirrors compare hashes as well. |
| The override | A setting: it would stay in the file and apply to the next loss. | A request that names the version and lives in one leader's memory. |
| The epoch after an override | Head + 100: a missing mirror at head + 900 returns, and everyone follows the highest number. | Unix time in milliseconds. |
| Which replaced tables to keep | All: each ordinary snapshot would cost a table's size for good. | Those whose request chain the snapshot does not continue. |

## Wrong guesses

- I let a disk that looks intact count its peers at once, and added a 2 s wait only for the scan servers. The checker
  found a mirror that sends a receipt, is restored with its mark, catches up with peers that lack the version, and has the
  old receipt complete the acknowledgment. Every start without a leader now waits 4.4 s, which covers the scan servers too.
- A publisher's own mark cannot be a floor. After a crash under load, it usually names a version that no mirror received.
- Revoking a lease whenever the head is withdrawn let a liar interrupt a scan server. It now needs a delivered version or
  the proof of an acknowledgment.
- The first liveness check reported a deadlock that the servers do not have: the model lacked the timeout after which an
  epoch without receipts compares the mirrors again.

## Liveness in the model

stateright's `eventually` has no fairness, and ignores cycles. Instead, an invariant runs a fair, fault-free schedule
from each reachable state and requires it to end with edits accepted. It refutes the rule of f65740c. Five old mirror
disks with old publishers did not finish within a minute, so CI checks three, which with two liars is every honest copy.

## Left undone

- A liar that alone holds the first version after an override can keep mirrors from catching up without a leader, since
  that version is more than 100 ahead.
- No command extracts the lost edits from a superseded table.
- The second copy of a mark on another host would also cover restored hosts.

## Rules and constants of release 0.4.0

### A new leader's comparison with the mirrors

| The leader's head | Mirrors |
|---|---|
| Is the newest version in the Raft log, a replica's complete mark confirms it, and at least half the replicas show complete marks | Any five, so lost mirror disks cannot stop edits |
| The same, but the leader has seen no other leader since its start | Five, of which three have intact disks, or all seven. A table without edits, or without one since a key retirement, needs any five. |
| Is the newest version in the Raft log, but without such marks | Five with intact disks, or all seven |
| Is not in the Raft log, or any node shows a newer signed manifest | All seven, or the owner's [override](../docs/runbook.md#recover-the-publisher) |

The override is also needed if three mirrors have held a newer version, or a node shows its signed acknowledgment,
and no mirror can deliver it.

The leader adopts a mirror's newer version only if the replicas' files show a loss: its head is not the Raft log's newest
version, a replica's mark is above it, or most marks are incomplete. Otherwise that version is
[forged](../docs/runbook.md#if-versions-were-forged), or every replica's volume was [rolled back](../docs/runbook.md#replace-a-disk). The
leader then neither adopts nor signs, and logs `edits wait for the owner`.

A leader compares again when a replica starts while no majority confirms its term, since restored replicas may have forgotten a later one. If its lease has expired, it also steps down, so that the replicas elect a leader as soon as a majority has joined.
