# F324: hung reads of a draft stopped edits

## Found by

An independent model tester, who tried to break the fix of F110.

## Symptom

The leader stayed ready in the relayout's pause.

## Cause

Only the table's reads were measured.

## Fix

The draft's are too.

## Cost

None.

## Test

The script. `slow_disks::a_leader_whose_reads_of_rows_hang_transfers_leadership` covers the shared mechanism.
