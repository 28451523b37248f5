# F105: a damaged history blocked reverts until a restart

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After one flipped bit in the leader's `history.redb`, history requests got 503 for good. The leader stayed ready and logged
nothing.

## Cause

Only opening acted on damage, and nothing read the file in the background.

## Fix

Any read that finds damage (K32) stops the replica, so another one leads. The next start replaces the file and copies the
history. A background task reads 2.5 MB/s of the file, so that damage is found while the other replicas still have good
copies.

## Cost

That reading, and a whole copy for one bad byte.

## Test

`history_recovery::a_leader_with_a_damaged_history_stops_and_copies_it_at_its_next_start`.
