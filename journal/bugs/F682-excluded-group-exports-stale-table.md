# F682: a group without receipts exports a table that lacks acknowledged edits

## Found by

An independent model tester, beside the fix of F645.

## Symptom

While removed replicas still led, the new group's exports exited with 0 and lacked their edits.

## Cause

An export needs no receipts, so that it works without mirrors, and Raft confirms leadership only within a group.

## Fix

A leader without five receipts asks the mirrors for their acknowledgments before any read, and refuses if one is newer than its
table. One that reaches no such mirror cannot know of the other group, and still exports.

## Cost

Without five receipts, a read can take 2 s longer. It is also refused while mirrors show a forged acknowledgment.

## Test

The test of F645, and the script.
