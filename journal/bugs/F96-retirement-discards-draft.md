# F96: retiring a key while a switch is logged stops edits and lookups

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Every replica waited for a version that nobody could produce.

## Cause

Opening a store deleted a draft with a retired key's signature, although the Raft log held the switch to it.

## Fix

A stored draft needs a genuine signature, but no current key. Only a version with a valid key makes it the table, and that version commits
to every row.

## Cost

None.

## Test

`drafts::a_draft_outlives_the_retirement_of_its_key_and_a_new_key_switches_to_it`.
