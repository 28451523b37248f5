# F93: a replica with the leader's index erases acknowledged edits

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Recreating a follower with the leader's `--replica` lost 4 to 13 acknowledged edits from all seven mirrors.

## Cause

Raft requests named no target, and nothing verified a sender. The process took the leader's committed vote for its own, signed an
epoch in the same term, and the mirrors followed the higher number.

## Fix

Each request has a header with the sender's index, a random process id, the target's index and the group's size. The receiver refuses
a wrong target, and asks the address of the sender's index for its process id, once for each id. An append whose vote names the
receiver is refused even without the header, which covers leaders of 0.3.0.

Rejected: a nonce that a replica sends to its own address. It fails behind NAT without hairpinning, and passes for two deployment files
that list the replicas in different orders. Rejected: a descent check in the mirrors, which only turns the loss into an outage.

Two live processes behind one address were [covered later](../wrong-server.md#f93).

## Cost

One round trip after each start of a peer, and about 150 bytes in each request. A replica that cannot connect out to the leader
refuses its entries.

## Test

`timelines::a_process_with_another_replicas_index_never_joins`.
