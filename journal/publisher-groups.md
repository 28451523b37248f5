# One publisher group at a time

The [epoch argument](publisher-recovery.md) needs one thing from Raft: once a leader has five receipts for its head, no earlier leader
acknowledges a later version. Raft ensures that only within a group. If removed replicas keep running, two groups exist that do not see each
other (F645, F682, F683, F761, F764). The mirrors see both, so they enforce it.

## The rule

**A mirror sends receipts to one group, which it records durably, until that group can no longer use them.**

A publisher states the size of its group and a hash of its `publishers`. The mirror records that description for each of its own addresses
that belongs to the group. A member has *left* while its address states a description that no member has. The group is *dissolved* if

1. at least half of its replicas have left, as the mirror or [one member](bugs/F1099-third-move-stops-edits.md) has seen, or
2. every member has left or is no longer listed, and the receipts of the unlisted ones have expired.

Only then does the mirror record another group: that of a member which has left, or of a leader. A mirror without a record takes the first
leader's. A leader outside the group confirms no head and orders no draft.

## Safety

Let G replace F, and let G's leader have five receipts for its head H. Suppose that F acknowledges a version V. Its five receipts and those
for H share three mirrors, one of them honest. That mirror sends F nothing after its first receipt for G, so the receipt for V came first.
A mirror's version never decreases, and the receipt for H is on H's chain. So H, and the epoch on it, include V.

F gets no receipts again unless G is dissolved in turn, however long G is down. An epoch that G has logged thus stays harmless (F683).

Reads: five valid receipts of F include three of honest mirrors that have not dissolved it by case 2, so G has at most four. Case 1 fails
F's read barrier. A leader with five receipts therefore need not ask the mirrors (F764).

## Availability

The rule observes changes, and never compares the group with the mirror's list (F763). If every replica restarts in a group that keeps half
of the former one, case 1 holds. Otherwise case 2 holds once the mirror lists the new group. While replicas restart one by one, either half
have left, or every majority includes one that has not, to which the leader transfers.

## Limits

- A mirror that has lost its record counts as one of the two faulty mirrors in this argument.
- A publisher of 0.3.0 states nothing, and gets no receipts. Release 0.3.1 took it to state the mirror's list.
- Replicas may have different addresses for each other, so a new address with the group's size fills a vacancy in the record. A mirror has
  a vacancy only for a replica that has never replied to it in this group.
- A replica that alone changes its addresses for the others looks like one that has left, and leads only after they have changed theirs.
- A member that has left is counted only at its recorded address, so the other replicas [follow a move](wrong-server.md) at once (F911).

## Rejected

| Rule | Fault |
|---|---|
| A lease for the last leader | A logged epoch outlives it (F683) |
| Comparing the group's size or members with the mirror's list | One replica of three listed may be a reduction or a pending growth (F763). Sizes also miss replacements (F761) |
| Intersecting the stated addresses | Replicas and mirrors may reach one replica at different addresses |
| A ballot for each leader | An fsync on five mirrors in every failover, and a leader of 0.3.0 has none |

## Rules and constants of release 0.4.0

### Receipts and acknowledgments

A mirror sends receipts to one publisher group, which it records in a `.publishers` file beside its high-water mark. Each publisher
states the size and a hash of its `publishers`. The mirror moves to another group once half of the recorded one's replicas state
another, or all that it still lists. In the second case, it first lets its receipts expire. Removed replicas that keep running thus
never acknowledge edits beside the new group.
