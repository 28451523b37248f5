# F203: a distant replica never stopped copying

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

At a round trip of 150 ms and 18 edits a second, `/readyz` succeeded in 45 to 80 of 100 samples.

## Cause

A copy ended only when its source had nothing newer, and the state machine waited for that copy's lock.

## Fix

A copy from a replica ends after the batch that has the needed version. The first attempt cancelled the copy in the middle of a
batch, and the script still failed.

## Cost

None.

## Test

`impaired_links::a_distant_replica_stops_copying_under_steady_edits_once_it_can_follow_the_log`.
