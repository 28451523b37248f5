# K46: a new mirror found its own lock

## Symptom

Once, on a busy host, a new mirror exited because its data directory was "in use by another process". No other process had opened it.

## Cause

A starting mirror locks the directory four times in a row, and released each lock by closing the descriptor. An `flock` lasts until the last reference to
the open file ends, and a program that reads `/proc/PID/fd`, such as `lsof` or `ss`, briefly holds one.

| 200,000 rounds of open, lock and close | Locks refused |
|---|---|
| Alone | 0 |
| While another process reads the descriptor's link | 212 |
| The same, with an explicit unlock | 0 |

This is the only cause that was found, but it is not proven for that one failure: 900 starts of a real mirror beside such a reader did not fail.

## Fix

`LockedFile` unlocks when it is dropped. The data directory, the high-water mark and the migrations use it.
