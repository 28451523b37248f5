# F562: F471 remains for processes that share a floor

- **Found by:** An independent model tester.
- **Symptom:** With an fsync of 400 ms, two processes at 10 lookups a second each refused 212 of 1,800. With separate floors, none.
- **Cause:** Each process kept a version for twice the time of an update, so two together needed all of the disk's time.
- **Fix:** No time is estimated any more. While a result has waited for over 200 ms, new operations use the highest waiting version until the floor has reached it. Each
  process thus adds a version only when its last one has been stored.
- **Cost:** Such operations read a version that is up to 5 s older, whatever the result waits for.
- **Test:** `recovery::searches_and_other_sessions_keep_a_version_while_the_storage_is_slower_than_the_edits`, which also compares the traffic of different keys,
  and `reproductions/clients/slow_shared_floor_times_out_lookups.py`.
