# Publisher: version numbers after recovery

## Problem

After every publisher disk is lost or rolled back, five mirrors reveal all acknowledged versions, but not a signed,
unacknowledged suffix that only the other two hold. If the publisher signs those numbers again, one number has two
contents. Worse, mirrors follow the highest number, so the suffix can later supersede acknowledged edits.

## Options

**1. An epoch bit field, raised when the leader notices a loss** (built first, in the commit "Add the publisher"). The
version was `epoch << 40 | sequence`, with the first sequence number from the clock. It passed my recovery tests. The
model checker then found four ways to lose an acknowledged edit:

- A retry was acknowledged on receipts for an adopted version, which an earlier recovery's hidden epoch outranked.
- Recovery from version 1 looked like a new table, so no epoch began.
- A liar could supply version 1, and so enable the weaker quorum of a new table.
- All replicas restored to exactly the mirrors' head noticed nothing.

My wrong guess was that a leader can tell when it has lost something.

**2. Also raise the epoch after a cold start, unless all seven mirrors agree.** Not built: one liar defeats it.

**3. Start every leader at the clock.** Not built: it depends on the clock, and gives 12-digit numbers after one restart.

**4. A fixed gap for every leader** (chosen). The leader waits for receipts for its head p, signs an empty version
p + 100, and waits for its receipts. No leader has more than 8 unacknowledged versions.

- An ordinary hidden suffix ends within 8 of an acknowledged version, which is at most p.
- A hidden first version q + 100 has an acknowledged parent, so q <= p. If q = p, the bytes are identical.

It needs no clock and no detection, and every failover exercises it. It costs one empty version for each leader. The
failover times in `publisher-rejoin.md` include it.

## The remaining exception

`old-disks.md` replaces the marker that this section describes.

Mirrors become intact only through a leader, so a new table's first leader must count empty mirrors. It also begins no
epoch, so that the first edit is version 2. The exception needs a marker that only `create_table` writes. A backup from
before the first edit has that marker, and restoring one signed version 2 again.

An intact mirror proves an earlier leader, so a leader that hears of one now begins an epoch even with the marker. Once
five mirrors are intact, any five replies include three of them, and one of those is honest. A restart before the first
edit, or a liar, now costs one empty version.

- **Always begin an epoch.** Not built: the first edit of every table would be version 102.
- **Also require five intact mirrors once one is intact.** Not built: one liar could then block a new table for good.
  So a restored marker still counts empty mirrors, and the model loses an edit with two liars and one lost disk.
- **Sign version 2 only once five mirrors are intact.** Not built. It would also cover a table that is edited and then
  restored before five mirrors have ever served it.

## Credentials

Credentials in the Raft state would vanish with the disks, and an old backup would undo a revocation. Signed tokens
with a revocation list cannot list the editors. Token hashes are therefore records of the table. The cost is that editor
names are public.

## Rules and constants of release 0.4.0

### Epochs

Only a table's first leader skips this step: the Raft log has no version, a replica's mark is version 1, and no mirror
reports an intact disk. After an override, the epoch's number is the Unix time in milliseconds, which exceeds whatever
the missing mirrors hold.

Before a new group's first edit, its leader waits up to 3 s for the other replicas to complete their high-water marks.
