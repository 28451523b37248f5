# F33: a slow snapshot reader filled the disk

## Found by

An independent model tester, on release 0.3.0.

## Symptom

One operator that read snapshots at 2 Mbit/s made three mirrors exit with a full disk during four imports.

## Cause

A stream holds a view, and meanwhile no freed page or replaced segment is reused. Only time limited it: 4.5 hours for 8 GB.

## Fix

The store counts the bytes that are written after a view was created. A snapshot ends once they exceed R, or half of the
disk's spare room if that is more, up to T + R. The total timeout is gone, so a slow link can copy a table that changes
little.

A limit on the file's growth was rejected: a liar could add that much with each new stream.

## Cost

A slow download starts again if the source's table changes by that much meanwhile.

## What remains

The views of the owner's exports and of an operator's own scan servers are not limited in this way.

## Test

`transfers::a_snapshot_ends_once_its_view_keeps_too_much_space_and_not_before`.
