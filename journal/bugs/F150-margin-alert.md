# F150: no alert for replicas that are cut off

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With two of five replicas unreachable from the leader, `tpir status` exited with 5 and no alert was pending.

## Cause

The rule counted `tpir_ready`, which stays 1 on a follower without a leader.

## Fix

The leader exports the number of replicas that it reaches, and the rule takes the lower count, as `tpir status` does.

The tester's two leads in the same file were real too. No alert covered a disk on which `status` reports that edits have
stopped. `TpirTableDamaged` looked for an increase, which a series lacks if the damage was found before the first scrape.

## Cost

`TpirTableDamaged` lasts until the node restarts.

## Test

Three cases in `deploy/prometheus/alerts_test.yml`, which fail with the old rules, and
`failover::the_leader_exports_the_number_of_replicas_that_it_reaches`.
