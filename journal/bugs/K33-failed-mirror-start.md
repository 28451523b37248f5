# K33: one start of a mirror failed after a key rotation

One cause is reproduced and fixed. Without the log, nothing shows that it was this one, so the entry stays open.

## Found by

A model tester, in 1 of 100 starts. The log was not kept.

## Attempts

Another model tester made 759 starts without a failure.

Before commit 37291fe, a mirror without its `.root` file often exited, so a remainder of that race was the first suspect. On release 0.3.0,
after a rotation and a retirement, one mirror was stopped 500 times, lost that file and started on a busy host. It had to wait for the root
document 285 times, and always became ready. The retry does not overlap the first attempt's directory lock either: a failed
`Store::open` has started no thread, and releases the lock before it returns. If only the mark has the unknown key, dropping the store joins its thread.

## Cause

Those attempts all waited for the old process. The kernel closes a killed process's files only after it has freed its memory, by which time its command
line is already empty. On release 0.3.0 and a busy host:

| After SIGKILL, the mirror starts | Failed with "Address already in use" |
|---|---|
| At once | 18 of 60 |
| Once the old command line is empty, as a search for the process would report | 14 of 60 |
| Once the old process is reaped | 0 of 60 |
| Through `tpir cluster up` | 0 of 166 |

## Fix

A node waits until nobody listens on its addresses, before it locks any file. A failed cluster test keeps its files and logs.

## Cost

A port that another program holds is reported 5 s later.

## Test

`lifecycle::start_waits_until_a_predecessor_has_closed_its_listeners` in `server-runtime`, and `recovery/k33_start_collides_with_killed_process.py`.
The first [fails without the fix](../test-review.md#four-tests-without-their-fixes).
