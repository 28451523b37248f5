# F471: a slow disk made a long-lived client collapse

- **Found by:** The 10-minute run of long-lived clients, which passed with its files in memory and failed with them on a busy disk.
- **Symptom:** With an fsync of 400 ms and 8.3 edits a second, Node.js refused 2,067 of 2,700 lookups at 30 a second, and Chromium 2,674.
- **Cause:** No result may return below the stored floor, so each version needs an update of its own. Versions arrived faster than
  updates ended. A browser also opened IndexedDB and committed one transaction for each result.
- **Fix:** The floor measures the time from a result's release to the end of its update. Concurrent lookups keep one version for twice
  that time; [F562](F562-slow-shared-floor.md) has replaced this rule. In a browser, results share an update that has not started, as they do elsewhere.
- **Cost:** If that time exceeds 100 ms, concurrent lookups read a version that is older by up to twice that time, and by 5 s at most.
- **Test:** `recovery::lookups_keep_a_version_while_the_storage_is_slower_than_the_edits`, which also compares the traffic of different
  keys, and "share one IndexedDB update between concurrent results" in `web/test/workers.test.ts`.
