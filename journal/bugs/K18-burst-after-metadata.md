# K18: lookups that had waited for metadata queried at once

## Found by

The fault campaign, seed 101.

## Symptom

About 300 lookups were shed just after all operators had stopped lying.

## Cause

The limit of 128 queries at a time applied only to lookups that had waited for a version.

## Fix

Any lookup that is 500 ms old before its first query joins the backlog.

## Cost

A client with over 128 new lookups on a very slow link sends them in turns.

## Test

`recovery::lookups_that_have_waited_for_metadata_query_a_few_at_a_time`, which also compares the traffic of different
keys.

## State

Still open. Seed 101 passes at 40 lookups a second, but the script had 547 and 848 refusals on four busy cores, where its
control passes. It has not run on the six idle cores that it needs.
