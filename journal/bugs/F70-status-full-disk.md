# F70: status ignores the leader's full disk

## Found by

An independent model tester, on release 0.3.0.

## Symptom

`tpir status` said that edits were accepted while every edit got `table_full`.

## Cause

A replica's status said nothing of its disk.

## Fix

It has `is_disk_full`, from the same rule that refuses a single edit, and `status` exits with 4.

## Attempts

The first form measured the disk while it built the status. The task that hands over leadership after a disk hang reads
that status, so the measurement moved to a task of its own.

## Cost

One `statvfs` a second, and one more field in `/v1/status`.

## Test

`status::edits_are_reported_as_stopped_while_the_leaders_disk_is_too_full`.
