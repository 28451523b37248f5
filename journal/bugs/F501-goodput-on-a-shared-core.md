# F501: almost no goodput when overloaded scan servers share one core

Open: no fix was tried.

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

## Cause

Not established. The servers' I/O threads took about three quarters of the core, and the scan threads, which run at niceness 10, the rest. Each of 14 servers
has 7% of a core, so it probably admits seconds of work before its controller has measured a delay. The remedy would be a change to the controller, whose
constants are tuned for a server that has its cores to itself.

## Test

`reproductions/faults/harness_schedule_fails.py overload`.
