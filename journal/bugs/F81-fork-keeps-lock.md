# F81: a forked child kept the floor locked

## Found by

An independent model tester, on release 0.3.0.

## Symptom

After `multiprocessing.Pool` forked during a lookup, every client of the floor was refused while the pool lived.

## Cause

The lock was released by closing a descriptor of which the child had a copy.

## Fix

The lock is released explicitly, and is taken only when a version is not yet known to be durable. POSIX record locks,
which a child does not inherit, would not exclude release 0.3.0. If a parent is killed between locking and unlocking, a
child forked in that moment still holds the lock.

## Cost

None.

## Test

`floor_file::tests::lock_is_released_while_a_copy_of_its_descriptor_is_open`.
