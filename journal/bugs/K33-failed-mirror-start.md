# K33: one start of a mirror failed after a key rotation

Open: not reproduced.

## Found by

A model tester, in 1 of 100 starts. The log was not kept.

## Attempts

Another model tester made 759 starts without a failure.

Before commit 37291fe, a mirror without its `.root` file often exited, so a remainder of that race was the first suspect. On release 0.3.0,
after a rotation and a retirement, one mirror was stopped 500 times, lost that file and started on a busy host. It had to wait for the root
document 285 times, and always became ready. The retry does not overlap the first attempt's directory lock either: a failed
`Store::open` has started no thread, and releases the lock before it returns. If only the mark has the unknown key, dropping the store joins its thread.

## Change

A failed cluster test keeps its files and logs.
