# F109: a leader whose large packets are dropped keeps leading

## Found by

An independent model tester, on release 0.3.0.

## Symptom

No edit in 90 s, while `tpir status` exited with 0.

## Cause

Heartbeats have their own connections, and nothing looked at the transfers of entries.

## Fix

The leader hands over while its newest transfer of entries has failed for so many replicas that it has no majority. A slow transfer
that moves is no failure. The former leader then does not campaign for 15 s: in the first attempt, its longer log won again.
The second attempt passed its test and failed the script, because it looked for a successor over the blocked connections.

## Cost

None measured.

## Test

`impaired_links::a_leader_whose_entries_do_not_arrive_transfers_leadership`.
