# K23: timeouts without shedding, with two operators down

## Found by

The developers, at 15,000 lookups a second on separate hosts.

## Symptom

Half of the lookups timed out, and almost none was shed. The generators were late too.

## Cause

The controller did not measure the queue of the I/O threads; see [F501](F501-goodput-on-a-shared-core.md). Earlier attempts to scale the
case down saturated the scan or the link, and did not show it. Five servers with a small table on one core do, at 8,000 warm lookups a second:

| Servers, one run each | Refusals | Of them timeouts |
|---|---|---|
| 0.3.0 | 77,411 | 77,338 |
| Before the fix | 3,241 | 3,241 |
| After it, in a debug build | 78,106 | 0 |
| After it, in a release build | 29,627 | 0 |

## Fix

That of F501, which also has the cost.

## Not verified

The separate hosts were not measured again, so it is an inference that they had this cause. A generator that lacks CPU time gives
the same symptom whatever the servers do.

## Test

`reproductions/servers/k23_overload_with_two_operators_down.py --small-table`, which rejects a run whose generator was late, and
`long_run_queue_causes_shedding_but_one_pause_does_not`.
