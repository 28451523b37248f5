# F763: mirrors that list over twice a healthy group's size stop its edits

## Found by

An independent model tester ([report](../finds/eleventh-core.md)).

## Symptom

No edit was acknowledged after the mirrors listed three publishers for a group of one, or five for a group that had shrunk in two steps.

## Cause

The fix of F683 compared the group's size with the mirror's list. Without state, a pending growth looks like a reduction.

## Fix

The rule of F761 compares a publisher with the group that the mirror has seen. The runbook restarts the mirrors after every change.

## Cost

That of F761.

## Test

`impaired_links::a_single_replica_acknowledges_edits_while_the_mirrors_list_two_more`, the tests of `publisher_group.rs`, and the script,
also with `--shrink`.
