# F723: a slow shard causes shedding

## Found by

An independent model tester. The fix of F501 caused it.

## Symptom

With five operators at 400 lookups a second and one shard 0.6 s late, idle servers refused 7% as `overloaded`.

## Cause

`QueryAges` counted a query from its admission until it had every part. That includes the wait for other shards, which shedding does not shorten.

## Fix

A query counts only while it is in this process's scan, in `LocalShard::compute_part`. So do the parts that peers forward, as in the scan's own estimate.

| Refused of about 8,000 lookups, one run each | Before | After |
|---|---|---|
| One shard 0.6 s late | 820 | 0 |
| One shard stalls twice for 2 s (`--pause`) | 833 | 0 |
| Control | | 0 |

The other waits of a query were checked by reading the code:

| Wait | Counted |
|---|---|
| For a replica of the same shard, or for a second replica after a failure | It was, and no longer is |
| For a version, the request's body, the link or a slow reader | Never by this measure |
| For the scan's pacing | Yes. A paced pass takes at most 30% of `max_backlog_ms`, so the mean age is about 15%, and shedding starts at 60% |
| For a pause of this process | Yes, for the queries that were in the scan, until their pass ends |

## Cost

A server learns of another shard's backlog only from the estimate in its heartbeats, as before F501. If that shard's scan gets no CPU time,
only its own clients are shed.

## Test

`queries_that_wait_for_another_shard_cause_no_shedding` covers the admission. Only `reproductions/servers/slow_shard_causes_shedding.py` covers
the dispatcher with real shards.
