# K18: lookups that had waited for metadata queried at once

## Found by

The fault campaign, seed 101.

## Symptom

About 300 lookups were shed just after all operators had stopped lying.

## Cause

The limit of 128 queries at a time applied only to lookups that had waited for a version.

## Fix

A lookup joins the backlog if it is 500 ms old before its first query, if it has waited beside a lookup that lacked its metadata, or
if its retry waits for metadata in either way. The limit starts at 16 and grows to 128, and starts again whenever three operators
advise a delay above 120 ms. It is multiplied on long links.

Refusals after the lie, in runs of the script on eight idle cores:

| Rule | Refusals |
|---|---|
| Only the age of 500 ms, with a limit of 128 | 36, 410 |
| And the growing limit | 16, 215, 33 |
| And the younger lookups | 56, 283, 0 |
| And the retries | 0, 0, 0, 0 |

## What remains

The bug is open again. On eight cores of a half-loaded host, commit f958d24 refused 30, 0, 15 and 0 lookups, and afa598e none in three
runs. Those counts do not show whether the fixes of F765 or F812 made it worse. No further fix was tried.

## Cost

A backlog drains more slowly. Where operators always advise over 120 ms, it queries 16 at a time for each 75 ms of the round trip,
until its lookups have used half of their timeout.

## Test

In `recovery`: `lookups_that_have_waited_for_metadata_query_a_few_at_a_time`,
`lookups_that_have_waited_do_not_overload_operators_with_little_spare_capacity` and `backlog_drains_quickly_over_a_long_link`. Each
also compares the traffic of different keys. Only the script covers the rule for retries.
