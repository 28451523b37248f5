# F403: a hung compaction keeps its leader

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

The leader stays ready, and edits stop.

## Cause

Compaction commits under the writer lock, which no monitor tracked.

## Fix

The monitor takes the writer lock every second, which covers every holder.

## Cost

A replica that holds the lock for over 15 s is not ready meanwhile.

## Test

`high_water_mark::waiting_for_writes_ends_only_after_the_writer_lock_is_released`, and the script.
