# F521: hung reads of the history stop edits

## Found by

An independent model tester, in the fix of F406.

## Symptom

No edit and no owner's command after sixteen abandoned reads of one hung page. The leader stayed ready.

## Cause

Blocked reads now keep their permits, and no monitor measured reads of `history.redb`.

## Fix

`CheckedFile` times its reads, as views do for rows. A read of the history or of the table's log that takes over 15 s makes the
replica hand over.

## Cost

Two uncontended locks for each page that redb reads.

## Test

`a_blocked_read_is_measured_until_it_ends` for the measurement, and the script for the handover.
