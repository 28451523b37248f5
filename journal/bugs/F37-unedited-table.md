# F37: a table without edits needs all seven mirrors once its creator is down

## Found by

An independent model tester, on release 0.3.0.

## Symptom

No edit with four of five replicas and six mirrors.

## Cause

Version 1 arrives as a snapshot, which sets no mark, so only the creator could confirm the head.

## Fix

A follower that completes its mark under a confirmed leader also sets it.

## Cost

None measured.

## Test

`adoption::a_table_without_edits_needs_neither_its_creator_nor_all_mirrors`.
