# F645: removed replicas that run beside the new group lose acknowledged edits

## Found by

An independent model tester.

## Symptom

After a change from five replicas to one, the four others rebooted and acknowledged edits. The new group's epoch superseded some
of them on all mirrors, in 2 of 6 runs.

## Cause

The runbook only stopped the replicas, and mirrors sent receipts to every publisher. The comparison with the mirrors assumes that
no other leader acknowledges afterwards, which Raft ensures only within a group.

## Fix

The procedure disables the units and deletes the signing key of replicas that leave. Publishers also state their group's size, and
a mirror sends no receipts to a group of under half of the publishers that it lists. Once it lists only the new group, it no longer
polls the others. Three honest mirrors thus leave the former group before the new one signs. In any other change, the former group's
majority needs a member of the new one, all of whose replicas must reply before it forms.

The first fix was a lease, and left F683. The comparison of sizes left F761 and F763, and [another rule](../publisher-groups.md) has replaced it.

## Cost

If most replicas leave, edits wait until five operators have changed their deployment files.

## Test

`impaired_links::a_reduced_group_signs_nothing_while_the_mirrors_list_a_majority_outside_it`, and the script.
