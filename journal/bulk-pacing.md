# Pacing releases and relayouts by the operators' load

## Problem

A release of 20% of the records ran at a fixed 32 MB/s, and raised the p99 at 15,000 lookups a second from 565 to 715 ms
(`national-peak.md`). In a rehearsal it raised the p99 from about 100 to 600 ms, and near saturation it caused refusals.

## Options

| Signal | Decision |
|---|---|
| The mirrors' receipts | Rejected: a liar sends them at once, and a mirror keeps up long after its scan servers are slow |
| A scan server's CPU use | Rejected: a host whose pass exceeds the target scans without a pause at any load |
| The load controller's delay | Rejected: it acts from 240 ms, when the target is already lost |
| Query durations against a fixed limit | Rejected: a host without GFNI would always be throttled |
| **Query durations against the server's own base** | Chosen. `docs/replication.md` has the rule. |

Only the last was built. 32 MB/s stays as the ceiling, because each replica keeps 30 s of deltas in memory. The floor is a tenth,
which bulk requests already had under many small edits.

## Gain

`scripts/multi-host rehearse release` on five shared Zen 5 cores with GFNI, with one scan server for each operator, two relays, 60,000 x 1 KB
without titles, and 120 lookups a second. The ceiling was 8 MB/s, since seven operators and the owner share three cores. One binary ran with
the share forced to 100% and as committed, alternately. No answer was wrong and no generator was excluded.

| | Fixed rate | Paced |
|---|---|---|
| p99 of the run, ms | 445; over 1% refused; over 1% refused | 255; 315; 600 |
| Refusals | 0; 80; 75 | 0; 0; 12 |
| The release, s | 12; 13; 12 | 12; 15; 17 |

**The target is still missed in all six runs.** With pacing, the worst second is among the release's first four, because the share starts at 100%
and needs two seconds to reach its floor. Starting low would remove that, but slow every short import; it has not been tried. The pauses in a
draft's transfer use the same share, and their own gain has not been measured.

## What failed

- With 30,000 titled records, pacing gained nothing: 747 refusals against 605, before the relay's tuning. A changed value rewrites lists of
  the search index, so each request was one version of 16 MB, which stalled all 17 nodes for seconds. The pacer spaces versions but cannot split
  a request. From 100,000 records, `tpir import` ends a request at 400 such changes.
- With 100,000 untitled records at 180 lookups a second, also before that tuning, the three cores were nearly full even at the floor. Refusals fell
  from 178 to 93, and the release took 54 s instead of 21.
- I had expected a release of the production table to take 177 s, as it once did. A run that I stopped early made 2.8 versions a second. At 400 records
  each, that extrapolates to six minutes before any throttling.

## Rules and constants of release 0.4.0

### Pacing

The operators' load scales the bulk rate by a *share* of 10% to 100%. Twice a second, a scan server halves its share if over 5% of its
queries were slow, and otherwise adds three points. A query is slow if it takes one [target pass](../docs/architecture.md#scan-pacing) longer than both that
pass and the server's lowest mean of the last 10 to 20 minutes: usually 80 ms.

| Who | Uses | For |
|---|---|---|
| A scan server | Its own share | Loading a relayout's draft |
| A mirror | The lowest share of its scan servers | Downloading the draft |
| The leader | The third-lowest share of the operators, so that two cannot slow it | Bulk requests |

A draft moves at full speed with a share of 100%, and at about 20 MB/s with 10%.
