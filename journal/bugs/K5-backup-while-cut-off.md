# K5: a restored replica that cannot reach the leader loses a committed entry

## Found by

An earlier review; an independent model tester then showed it on release 0.3.0.

## Symptom

An acknowledged edit's history vanished once two of five replicas stopped.

## Cause

Only an empty log made a replica ask all others for its vote bound. The omitted leader still counted the lost disk's reply.

## Fix

A replica also asks all others if `raft.redb` has another inode than `raft-origin` records, if its complete mark has become incomplete,
or if the mark is above both its table and its log. The file keeps that verdict until the log has reached the bound.

Rejected: asking all whenever the mark is incomplete. Followers complete it up to 500 ms after the first leader, so a restart just
after a first start, with one replica dead, would wait for good.

Two cases remain, and no replica can tell either from an ordinary restart: a rollback that keeps every inode and loses no applied version
(the runbook's deletion of the mark covers it), and the loss of every disk that holds an entry. In both, the mirrors restore the table.

## Cost

A restored replica waits for stopped peers or their empty replacements. Three scripts needed that step in their set-up.

## Test

`timelines::a_restored_replica_of_five_joins_only_after_all_others_reply`.
