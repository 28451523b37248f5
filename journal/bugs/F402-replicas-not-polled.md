# F402: a replica that was cut off continues an old table

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

An acknowledged edit was lost after two replicas and three mirrors were restored.

## Cause

`poll_sources` asked no other replica if the process had seen a leader and its own mark was complete.

## Fix

It always asks them, and F404's rule needs their replies.

## Cost

One request to each replica at a failover.

## Test

`mirror_tally::tests::one_complete_mark_of_three_needs_five_intact_mirrors` (a replica that is not asked counts as lost), and the
script.
