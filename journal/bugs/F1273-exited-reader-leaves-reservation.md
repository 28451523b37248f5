# F1273: an exited `tpir get` left its reservation

Found by a model tester of the fixes. The fix of F1211 exposed it.

## Symptom

Beside edits and one paused relay, four shells that shared a floor had 7 of 343 and 24 of 185 lookups of 4 to 10.6 s.

## Cause

Since F1211, `tpir get` waits before its last check of the floor, so it is overtaken more often and exports a reservation just before it exits. A job of the blocking pool owned the exported file,
and the command does not wait for that pool. The file stayed until it was 5 s old, and every other reader waited for it.

## Fix

The task owns the file, and removes it when the runtime drops the task. A job that runs later writes nothing.

## Test

`export_is_removed_with_its_task_although_a_job_is_pending`, and `reproductions/clients/exited_reader_blocks_shared_floor.py` on real processes.
