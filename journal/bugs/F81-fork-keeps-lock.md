# F81: a forked child kept the floor locked

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After `multiprocessing.Pool` forked during a lookup, every client of the floor was refused while the pool lived.

## Cause

The lock was released by closing a descriptor of which the child had a copy.

## Fix

The lock is released explicitly, and is taken only when a version is not yet known to be durable. A parent that exited between locking and unlocking still left the lock to its
child, until the fix of F842.

## Cost

None.

## Test

`check_release_after_fork` in `crates/client/client/tests/floor_lock.rs`.
