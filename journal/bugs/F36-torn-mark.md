# F36: a power loss during a mark update made the disk count as lost

## Found by

An independent model tester, on release 0.3.0.

## Symptom

Five restarted operators refused lookups, because one mirror's mark looked like a copy.

## Cause

The journal made the write's change time durable, and the slot's page was lost. The surviving slot's bound was below that
time.

## Fix

Before a write, the node puts the bound and the surviving slot's number into an extended attribute. That is metadata, so it
is durable whenever the change time is. After the fsync it names the new slot, so a later loss of that slot is still
detected.

The same bound in a second file needs an fsync before each write. Two files, one for each slot, would pass a backup tool that
restores only the changed one.

## Cost

Two more system calls for each update, and no fsync.

## What remains

On a file system without user attributes, the false alarm remains. It costs only time.

## Test

`high_water_mark::tests::a_lost_or_torn_update_leaves_the_mark_as_it_was`. The reproduction uses ext4 with a real shutdown.
