# F761: edits are lost if most replicas are replaced and keep running

## Found by

An independent model tester ([report](../finds/eleventh-core.md)).

## Symptom

The group went from five replicas to one of them and two new ones. The four that left started again, and the new group's epoch
superseded edits that they had acknowledged.

## Cause

Mirrors compared only the group's size with their list, so both groups got receipts.

## Fix

A mirror records [one group](../publisher-groups.md), and moves to another only when that one can no longer use its receipts. This also
covers a replacement at the same size, and a former group of 0.3.0.

## Cost

If most replicas leave, edits wait for five mirrors with the new `publishers`. While a replica moves, a leader may lack receipts and
transfer leadership, which takes about 3 s. A mirror has one more small file.

## Test

`impaired_links::a_group_that_replaces_most_replicas_acknowledges_nothing_beside_the_former_one`, the tests of `publisher_group.rs`, and
the script. The first form of that test stopped the remaining replica before an edit. The present one keeps it current, and asserts fewer
than five receipts instead of no connected mirror; a reviewer found that less strict.
