# F902: slow dry runs delay every edit

## Found by

A model tester's lead, confirmed on the real programs.

## Symptom

Beside 60 dry runs of a revert with a long history, the median put took 28 s on a busy host.

## Cause

They held all 16 threads, which authentication and parsing need too. A cancelled one ran to its end.

## Fix

Reads whose duration grows with the history take at most eight threads, and stop when their request ends. The median put then took 0.11 s.

## Cost

Eight such reads run at once instead of 16.

## Test

`long_reads_leave_threads_for_edits_and_end_with_their_requests`, and the script.
