# Migration from format 1

## Problem

Format 2 changes rows, manifests and the wire format, so old and new nodes cannot talk. Ten disks hold the old table, at
different versions; any of them may be a backup; only the owner can sign; and nobody can read all ten. The new table must
have every acknowledged edit, and readers should barely notice.

## Options

Only the chosen design was built. The others were rejected by argument, and have no measurements.

| Who checks that the source is current | Verdict |
|---|---|
| Nobody: "migrate the leader's disk" | Loses edits silently if that disk is old. |
| The migrating command asks the old mirrors | Needs a format 1 network client, and proves nothing about the future: an old replica that restarts can acknowledge an edit after the check. |
| Each mirror, against its own old head, before it listens | Chosen. The check runs after the old mirror has stopped, so no edit can follow it. |

The chosen check needed no new rule in the publisher. A table that is in no Raft log is a "lost history", for which the
leader already waits for all seven mirrors or an override, and a mirror without an intact disk already reports no head
without a confirmed leader. A mirror that does not listen is thus a veto. Carrying the intact flag over would let five
mirrors serve without waiting for the last two, but also let three restored disks and two lagging ones outvote the only
two that know better. The test `migration_of_an_old_disk_is_never_served_and_can_be_replaced` is that case.

| How the table reaches the mirrors | Verdict |
|---|---|
| Each builds it, deterministically | No transfer, but every byte of zstd's output and of the index becomes a compatibility promise. |
| A snapshot after the restart | No extra command, but the transfer is part of the readers' interruption. It remains the fallback. |
| A snapshot into `prepared/`, beside the running old mirror | Chosen. It took 7 to 12 s over loopback for 0.3 GB, and would take minutes for a production table between sites. |

| Version number | Verdict |
|---|---|
| Unix time in milliseconds, as after an override | Unique, but a later migration of an old backup would outrank the live table. |
| The source's plus 1,000 | Chosen. A newer source has a higher number, and a mirror can compute the source's number. |

The second choice can give two migrations one number, so `tpir migrate publisher` needs a reply from every other replica
while it holds its own directory's lock. Two such commands exclude each other, since a migrating replica does not reply.

## Wrong guesses

- **The request chain proves which edits a table has.** It does not: format 1 records a request only if it has an
  idempotency key. An edit sent with `curl` leaves `requests_hash` unchanged, so a comparison of chains would have accepted
  a table without it and deleted the only copy. The fixture's last edit is such an edit. The migrated version now lists the
  hashes of its source's content and newest 1,000 manifests as request ids, which every copy of the table carries anyway.
- **A mirror may refuse any version above the source's.** Stopping the old replicas one by one elects new leaders, each of
  which signs an empty epoch, so mirrors are often 100 or 200 ahead of the first replica to stop. They compare contents.
- **Listing the contents of earlier versions would do.** An edit that restores an earlier value would match one of them.
  Earlier versions are listed by manifest hash.
- **redb's read-only mode reads an old directory.** It refuses the file of a killed process. The reader opens the file for
  writing through a copy-on-write backend in memory, which also works beside a running mirror.

## Raft logs are not replayed

An acknowledged version is in the leader's store and in five mirrors' stores, so the veto covers it. An entry that is only
in a Raft log was never acknowledged, and one log does not show whether it was committed: replaying a deposed leader's
entry would apply an edit that editors had seen not to happen. The newest entry decides only whether the old data is kept.

## Measurements

`scripts/migration-benchmark` on a text table of 250,000 x 4 KB, with the released old binary and a development build
(optimisation level 2) of the new one. All 17 nodes shared one 32-vCPU host and one disk with unrelated builds.

| Host's load average | Build | Download, seven at once | Restart of the mirrors | Edits stopped | Lookups stopped |
|---|---|---|---|---|---|
| 63 to 88 | 19.5 s | 6.7 s | 1.3 s | 30 s | 1.7 s |
| 88 to 120 | 59.1 s | 11.8 s | 1.3 s | 75 s | 1.4 s |
| 120 to 133 | 91.8 s | 10.3 s | 1.3 s | 107 s | 2.6 s |

Successful old lookups, with a timeout of 1 s, were up to 3.6 s apart. In the two runs whose gaps were inspected, all those
over 0.8 s fell into the build and the download, which competed with the scan servers for the host's cores.

Edits could continue during the build if the tail were replayed, as in a relayout. That needs a format 1 log follower for
one use, and was left out.

## Do the tests detect faults?

With the mirror's check disabled, all three tests of an old source fail. With the fsync of segment files removed, both
power-loss tests fail. The simulated power loss treats directory operations as durable at once, so it cannot detect a
missing fsync of a directory.
