# F723: a slow shard causes shedding

Open: no fix was tried.

## Found by

An independent model tester. The fix of F501 caused it.

## Symptom

With five operators at 400 lookups a second and one shard 0.6 s late, idle servers refused 7% as `overloaded`.

## Cause

`QueryAges` also counts the wait for other shards. The likely fix is to count only the local scan, in `LocalShard::compute_part`.
Seed 46 of the fault campaign must then run again.

## Test

`reproductions/servers/slow_shard_causes_shedding.py`.
