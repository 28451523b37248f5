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
a mirror sends no receipts to one size while a leader of another has replied within 4 s. An epoch needs receipts first, so the
second group signs nothing.

The mirrors' rule is a second defence and depends on timing: it is in memory, and lapses for a leader that no mirror reaches.
Comparing the size with each mirror's deployment file would not, but would stop edits at every change until five operators had
edited their files.

## Cost

After a change of size, the first edit can wait 4 s longer.

## Test

`impaired_links::a_group_of_another_size_signs_nothing_while_the_former_group_has_a_leader`, and the script, which omits the new
steps.
