# F25: a repeated migration signed a second table with the same number

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After the loss of the publishers' disks between steps 3 and 4, every mirror disagreed with the leader, and lookups and edits
stayed down.

## Cause

The owner cannot see the mirrors' `prepared/` directories. A build has random seeds, so the same source gave the same number
and another hash.

## Fix

While its table is a migrated version that no leader has continued, a mirror compares it with the Raft leader's. If that has
the same number and the same predecessor, and so the same records, the mirror installs it. Neither was ever served, since
that needs the mirrors' agreement.

| Rejected | Why |
|---|---|
| A deterministic build | `--row-bytes`, the release and the length of the source's log still differ. |
| Another number | Mirrors of 0.2.0 and 0.3.0 compute the source's version from it. |
| A check at the mirror's start only | The publishers may be down then. |

## Cost

Such a mirror downloads the table a second time.

## Test

`migration::real_deployment::mirrors_that_prepared_a_lost_migration_take_the_repeated_one`.
