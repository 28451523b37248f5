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

That fixed it within one client. Across processes and tabs, two rules were added:

- A search restarts whenever the stored floor has passed its version. This alone gives the order.
- Clients exchange their reservations, so that the restart does not starve: through one small file each, or a `BroadcastChannel` in a
  browser. An export holds ages instead of times, so the processes need no common clock. A client writes nothing until it has met another.

`read_at_one_version` now works like a search. Its rows are provisional until it returns. Ordering each round instead would let two
liars raise the floor through the first round and refuse the second, for ever: see [version-pinning.md](../version-pinning.md).

## Cost

A lookup at a newer version waits for the searches that began before it verified, in any process that shares the floor. The first
search beside a busy process runs twice. A client with a floor lists one directory every 25 ms while it has operations. A process that
is killed with an export delays the others for up to 5 s. Beside a busy client that reads no reservations, a slow search times out. So
does a group that calls `Client::get` itself while edits flow.

## Test

In `floor_sharing`: `searches_beside_faster_lookups_return_in_order_and_do_not_restart`,
`search_returns_in_order_with_the_lookups_of_another_process`, which is the former expected failure with its assertion reversed, and
`group_returns_in_order_with_the_lookups_of_its_client_and_of_another_process`.

Before the fix, `reproductions/clients/k8_search_below_other_process.py` had 4 of 5 searches out of order in Node.js, and 6 of 6 with
the commands.
