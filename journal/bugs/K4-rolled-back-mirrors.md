# K4: stale answers after three mirror hosts are rolled back block by block

## Found by

The model checker, as a counterexample beyond the promised faults.

## Symptom

Liars and mirror hosts that were rolled back block by block number three, and reach no newer node. With two operators that
missed the edit, they answer at a stale version.

## No fix exists

Operators 1, 2, 3, 6 and 7 restart at version v. The publishers and operators 4 and 5 are down.

| | Execution A | Execution B |
|---|---|---|
| Newest acknowledged version | v | v + 1, with the receipts of 1 to 5, while 6 and 7 were down |
| Hosts 1 to 3 | Lost power at v | Were rolled back to images that were taken at v |

A rollback restores every bit, inode number and change time, so the five have the same disks in both executions. They receive
the same messages, and their clocks show the same time, since A's outage may be as long. In A, five honest operators are
reachable, and B5 and R9 require an answer. The same answer is stale in B. A liar can act as a rolled-back host, so the same
holds for any three of either kind.

A higher `ack_quorum` only raises the number three. Only state outside the image could tell the two apart, such as a hardware
counter, or the operator, whom the runbook tells to delete the mark after a rollback. With that step the host counts as a lost
disk, and the lookup is refused.

## The stale lease

Such a mirror withdraws its leases at once if it sees an acknowledgment above its table. If the newer versions reach it first,
that acknowledgment looks like one of an edit that was made a moment ago, after an ordinary restart: it has no time, and
clocks are not trusted. Withdrawing the leases in that case too would refuse lookups after ordinary restarts under edits. The
stale lease therefore runs out its 30 s.

## Test

The counterexamples in `crates/testing/model/src/replication/tests.rs`, and
`old_disks::late_proof_of_an_acknowledgment_revokes_the_head_and_the_lease`, in which five mirrors first report the stale head.
