# F184: reservations starved a process that shared its floor

## Found by

An independent model tester, on the first fix of F74, K8 and K21.

## Symptom

Two Node.js processes shared a floor. The busier one timed out 728 of 1,395 lookups.

## Cause

Results waited for reservations and for lengthened deadlines, while the other process, which waits for neither, raised
the stored floor. They all repeated, took reservations, and chose the oldest version.

## Fix

For 5 s after another process has overtaken a lookup, the floor is contended: no result waits for a reservation, and no
deadline allows for suspensions. Only a lookup that lacks a common version prefers the oldest.

## Cost

While the floor is contended, K8, K21 and K26 are as in release 0.3.0.

## Test

`floor_sharing::lookups_do_not_wait_for_searches_while_another_process_overtakes_them`.
