# Publisher: grouping, pacing and admission

## Problem

Acknowledge at p99 <= 500 ms, also at 833 edits/s and during a bulk release, with about five versions a second and a cap
on the row deltas that scan servers must absorb.

All figures are from the shared 32-core host, whose load average is given with each. The load changed between runs, so
they show what was wrong and not what each change gained by itself.

## Design

A fixed 200 ms tick would add 100 ms on average to a lone edit. With token buckets it takes 10 ms. One queue would put a
single edit behind up to 256 MiB of bulk requests, so there are two classes. The leader commits one version at a time. A
version of 167 edits takes 25 to 62 ms of its 200, so pipelining was not built.

## What failed at 833 edits/s

| Finding | Evidence | Change |
|---|---|---|
| The client declares no body length, and such a body reserved 16 MiB, so 16 requests filled the limit | timeouts after 30 s | Reserve memory as the body arrives |
| Each edit read seven rows: its own five times, the credential's twice | 1.3 ms of leader CPU an edit (100,000 records, load 86) | Cache rows for one version, and valid tokens: 0.45 ms (1M records, load 68) |
| I guessed one row an edit. With inserts and size changes it is 2.3 rows of 21.9 KB, or 42 MB/s | about 115 edits a version at the cap of 28.8 MB/s | A separate cap of 64 MB/s for small requests |
| Bytes do not measure planning time | one edit could trigger a growth step, since fixed in placement | A version stops taking a class's requests after 200 ms |

The token cache briefly let a revoked editor repeat an old request and get its version, because the retry was looked up
before the credential. Nothing was applied. A test caught it.

`docs/replication.md` has the resulting figures.

## Left as it is

One atomic request is one version, so 10,000 puts on random keys (about 200 MB of rows) take 5.2 s, and single edits wait
behind them.
