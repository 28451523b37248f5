# K26: a throttled device was refused as `decoding_timed_out`

## Found by

It was known from earlier work on the project.

## Symptom

A process that ran for 2 ms in every 60 had 21 of 100 long searches refused.

## Cause

The deadline was wall time, and its one sample of contention missed the suspensions.

## Fix

While an operation runs, the thread that serves connections measures how late its timers are. After two suspensions in 2
s, the deadline allows one more for each 2 ms of its length, up to 1 s. It is fixed before the work begins, and
operators can measure the same suspensions with pings. Stopping the clock during a suspension was rejected: under a CPU
quota the work itself causes them. Browsers delay timers to save power, so the page has a fixed allowance instead (K12).
The script then had no refusal in 185 operations, and 1 in 214 on a host whose cores were all busy.

A suspension that nothing has announced still causes a refusal. That cannot be fixed while the deadline is hard, and
privacy decides.

## Cost

Such a device waits up to 1 s for each deadline. An active client has a timer of 5 ms.

## Test

`floor_sharing::deadline_grows_equally_for_every_key_after_repeated_suspensions_but_not_after_one`, and "allow for
repeated suspensions of the process" in `web/test/workers.test.ts`.
