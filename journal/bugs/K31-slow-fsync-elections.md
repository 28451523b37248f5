# K31: replicas with slow disks elect no leader

## Found by

An earlier review; an independent model tester then showed it on release 0.3.0.

## Symptom

At 900 ms for each fsync, 37 terms passed in 90 s.

## Cause

An election needs several writes of a vote in sequence, and the election timeout did not depend on them.

## Fix

A replica does not campaign while it writes a vote, or for four times as long afterwards, up to 30 s.

## Cost

A leader that fails right after its election is replaced later by that time. The script's first edit takes 32 s.

## Test

`slow_disks::replicas_elect_a_leader_although_an_fsync_outlasts_the_election_timeout`.
