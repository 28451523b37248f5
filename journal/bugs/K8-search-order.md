# K8: a search could return below a concurrent lookup

## Found by

It was known from earlier work on the project.

## Symptom

A search read a lower version than a lookup that started later and returned earlier.

## Cause

A pinned group was ordered at its start, because restarting it starves it.

## Fix

A search reserves the floor (K21), so the faster lookups wait for it instead. It raises the floor only when it returns,
and restarts if its client has returned a higher version all the same.

This is fixed within one client. It stays open across processes and tabs that share a floor: no store can make another
process wait, and restarting would starve a search on a slow link beside one busy process. A lease in the store could do
it, but custom stores have no such call. `read_at_one_version` hands out rows between its rounds, so it has no single
return to order.

## Cost

A lookup at a newer version waits for the searches that began before it verified.

## Test

`floor_sharing::searches_beside_faster_lookups_return_in_order_and_do_not_restart`.
`floor_sharing::search_still_returns_below_a_concurrent_lookup_of_another_process` shows what remains.
