# F136: floor storage ignored the timeout

## Found by

An independent model tester, on release 0.3.0.

## Symptom

With a hung disk a Node.js lookup never settled, and `tpir get --timeout 2` took 30 s behind another process's lock.

## Cause

JavaScript had no timeout on the store, and Rust a fixed one.

## Fix

Storage gets the time until the lookup's deadline, and at least 2 s.

## Cost

None.

## Test

`native::floor_lock_of_a_stopped_process_refuses_a_lookup_at_its_own_timeout`, and "refuse a lookup, and still close,
while the floor's store hangs" in `web/test/workers.test.ts`.
