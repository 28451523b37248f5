# F501: almost no goodput when overloaded scan servers share one core

## Found by

The fault campaign, seed 5, with the minimum goodput that T16 added to `overload`.

## Symptom

The scenario pins every scan server to one core, and adds 1,000 new readers a second to 1,200 lookups a second. It requires 120 answers to them in 6 s.

| Scan servers | Answers during the overload |
|---|---|
| 14 | 4 to 11, in four runs; one had the servers of release 0.3.0 |
| 7 | 91 in one run; another passed |
| 28 (seed 46) | The generator ran out of its 20,000 file descriptors |

Warm lookups took about 5 s at the median, and many timed out instead of being shed. No answer was wrong. Release 0.3.0 with its own harness and 14 servers
refused 1,182 of 1,234 new readers and had the same median; that harness required no goodput. Its latency was normal about 2 s sooner after the overload.

With today's harness on eight reserved cores, the servers of 0.3.0 fail both seeds too, with one answer each.

## Cause

A trace of the controller and profiles showed five:

1. `parking_lot` handed the scan pool's lock to the scan thread, which was waiting for the core, and the I/O thread then called
   `sched_yield`. That was 62% of all context switches, and a server read one query in each time slice.
2. Nothing measured the I/O threads' queue. A tick in which no handshake got to run counted as one without a delay.
3. The scan's delay was estimated from finished passes. A scan thread without CPU time held 800 queries, and reported a few ms.
4. A shed reader with a second endpoint made 12 connections. Closing them took half of the core, or all of it on a slow host,
   and left the scan, at niceness 10, a tenth.
5. Once the queues were empty, the controller returned to the rate from before the overload, and needed seconds to correct that.

## Fix

1. The pool uses the standard library's lock.
2. A timer's lateness, weighted by the I/O threads' busy share, is a delay of the controller.
3. So is the age of the queries in the local scan. At first it included waits for other shards, which caused [F723](F723-slow-shard-causes-shedding.md).
4. A shed connection whose hello has arrived is closed without a task.
   The scan has niceness 5, and draft transfers 10 instead of 15.
5. A very low fraction rises by at most 0.04 a tick, and a return towards the earlier rate shortens the estimate's memory.

Answers during the overload, of which 120 are required, in debug builds. Other work made these cores up to twice as slow, and varied.

| Steps | Seed 5 | Seed 46 |
|---|---|---|
| None (release build) | 1, 31, 20 | 0 |
| 1 and 2, with various weights | 46 to 118 | 6 to 78 |
| And one round | 70 to 141 | 3 to 42 |
| And 3 | 598 | 86 to 427 in five runs; 1 with a lower weight |
| All, with niceness 0 or 4 | | 173 to 508 in six runs |
| Final, with two rounds (release build) | 1,010 | 254, 264, 162, 809 |

After the fixes of F722 and F723, `tpir-harness run --seeds 5,46` ran once, in a release build on eight reserved cores with unchanged limits.
Both schedules passed: of 193,281 checked answers none was wrong or stale, and no lookup was refused while the service had to be available.

## Attempts

The debug rows from "one round" on had readers that gave up after five resets. That caused [F722](F722-one-round-after-resets.md), and was undone.

Timing only the wait in tokio's queue gave 0 or 50 ms, depending on whether the process was preempted in it. Limiting every rise of the
fraction raised the simulation's p99 at 1.2 times the peak to 444 ms, where 420 are allowed.

## Cost

A server whose I/O threads are saturated now refuses lookups that it used to answer seconds late.

`scripts/measure-overload` ran twice for each release build, alternately, with 200,000 x 1 KB, the portable kernel and a base rate of 1,500/s:

| Build | Goodput at 1.2 times that | At 3 times | Refused of 6,000 with two operators down |
|---|---|---|---|
| 0.3.0 | 120%, 118% | 195%, 129% | 0, 0 |
| With this fix | 122%, 114% | 162%, 146% | 283, 225 |

Both were normal 0.5 s after the overload. The refusals precede this fix: in two more pairs of runs, 685eecdc had 617 and 162, and this fix 95 and 328. Their likely cause is
the portable kernel's check of its tables (K16).
When 1 reply in 50 also stalled, this fix had 957, 1,387, 0 and 0 refusals, 685eecdc 1,527 and 359, and 0.3.0 none.

`tpir-harness overload` **failed** with seven operators: 76% of a peak of 2,410/s, where 80% are required. The cores' speed varied, and the run was
stopped before five operators had a result. It has not run on an idle host.

## Test

`reproductions/faults/harness_schedule_fails.py overload`, `long_run_queue_causes_shedding_but_one_pause_does_not` and
`queries_that_the_scan_never_starts_cause_shedding_until_they_end`.
Only the campaign covers the lock, the niceness and step 5.
