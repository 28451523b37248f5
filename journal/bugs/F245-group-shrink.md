# F245: removing replicas lost the newest history

## Found by

An independent model tester, who followed the runbook under edits. Release 0.3.0 has it too.

## Symptom

A correction was in the table, and the history had a gap in its place.

## Cause

The procedure compared versions before it stopped the group, and the replicas that leave can be a majority.

## Fix

The procedure compares the stopped replicas, and keeps the history of the newest. Stopping the leaving replicas first was
rejected: the last entry can still be only in the Raft log that is deleted.

## Cost

One more step.

## Test

The script, which follows the procedure. No program changed.
