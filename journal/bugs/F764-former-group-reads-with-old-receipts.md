# F764: the former group exports a stale table while its receipts last

## Found by

An independent model tester ([report](../finds/eleventh-core.md)).

## Symptom

After the mirrors restarted with the new `publishers`, the removed replicas exported a table without the new group's edits for 4 s.

## Cause

A leader with five receipts does not ask the mirrors before a read, and a restarted mirror sent receipts to the new group while its
earlier ones were valid.

## Fix

A mirror [dissolves a group](../publisher-groups.md) that it no longer lists only after those receipts have expired.

## Cost

After most replicas have left, edits resume 4.4 s later.

## Test

`publisher_group::tests::a_group_that_omits_a_majority_waits_until_the_mirror_lists_no_other_member`, and the script.
