# F563: F471 remained for searches

- **Found by:** An independent model tester.
- **Symptom:** With an fsync of 400 ms, one process with 10 lookups and 5 searches a second refused 761 of 1,800.
- **Cause:** Only lookups kept a version. Each search took the newest, and so needed an update of its own.
- **Fix:** Searches keep a version too, by the rule of [F562](F562-slow-shared-floor.md), and at its cost.
- **Failed attempt:** One version for both matrices, kept for a fixed time, in `choose_version`. The script passed once, but at only 3.8 edits a second
  and with a median of 10 s, and `ordering::liars_that_keep_raising_the_floor_above_a_lagging_operator_time_out_no_lookup` failed.
- **Second failed attempt:** A kept version for each matrix. Lookups and searches displaced each other's version faster than the disk stored them.
- **Test:** `recovery::searches_and_other_sessions_keep_a_version_while_the_storage_is_slower_than_the_edits`, which also compares the traffic of different keys,
  and `reproductions/clients/slow_floor_disk_with_searches.py`.
