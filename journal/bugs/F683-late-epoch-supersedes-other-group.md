# F683: a late epoch supersedes what the former group has acknowledged

## Found by

An independent model tester, in the first fix of F645.

## Symptom

The former group was cut off for 8 s, and the new one logged its epoch and crashed. Five edits that the former group then
acknowledged vanished at the restart.

## Cause

Mirrors withheld receipts from one group only while a leader of the other had replied within 4 s. A logged epoch outlives such a
lease.

## Fix

The lease is replaced by the rule in F645, and since F761 by a [durable record of the group](../publisher-groups.md).

## Cost

That of F645.

## Test

`impaired_links::a_reduced_group_signs_nothing_while_the_mirrors_list_a_majority_outside_it`, and the script.
