# F406: cancelled reads exhaust the leader's memory

## Found by

An independent model tester. Release 0.3.0 has it too.

## Symptom

About 170 cancelled dry runs of a revert aborted a leader with 3 GiB.

## Cause

The thread's permit was in the request's future, and the blocking task outlived it.

## Fix

The task holds the permit.

## Cost

None.

## Test

`cancelled_reads_count_towards_the_thread_limit`, and the script.
