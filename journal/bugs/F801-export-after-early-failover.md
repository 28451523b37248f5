# F801: no export after a failover in a new group's first half second

## Found by

A model developer, as an occasional failure of F149's script on a busy host.

## Symptom

With three mirrors down, the new leader logged an `Unverified` history and refused exports.

## Cause

A follower completes its high-water mark when it next polls the leader, every 0.5 s. Until then the group looks like one that has lost
most of its disks, whose export F322 refuses.

## Fix

A new group's leader waits for the other replicas' marks before its first edit. F149's script no longer waits for them.

The wait ends after 3 s, so that a replica which is down or still copies the table stops no edits. Such a replica does count as a lost
disk until it has caught up.

## Cost

A new group's first edit takes up to 0.5 s longer, or 3 s if a replica is down.

## Test

`impaired_links::a_new_group_acknowledges_its_first_edit_after_the_marks_are_complete`, and the script.
