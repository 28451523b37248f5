# F85: concurrent searches starved

## Found by

An independent model tester, on release 0.3.0.

## Symptom

On a 400 ms link with titled edits, 39 of 720 searches timed out.

## Cause

Each search waited for the metadata of exactly the version that it chose first, one download ran at a time, and older
waiters polled less often.

## Fix

A first choice takes any newer cached version that as many operators serve. A lookup that can use only one version
reserves the next download.

## Cost

None.

## Test

`recovery::concurrent_searches_do_not_starve_while_the_index_changes_faster_than_it_downloads` and
`recovery::newer_metadata_is_chosen_in_the_same_way_for_every_key`.
