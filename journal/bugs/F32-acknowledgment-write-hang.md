# F32: a hung write of an acknowledgment goes undetected

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Edits got 504 for 90 s from a ready leader.

## Cause

The disk monitor tracked the mark only as a part of appending a version.

## Fix

It waits for the mark's write lock every second, which covers every writer.

## Cost

None measured.

## Test

`slow_disks::a_leader_whose_write_of_an_acknowledgment_hangs_transfers_leadership`.
