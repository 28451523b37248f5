# A repeated import left its first run's records unsearchable

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After a killed import and a `declare`, the repeated import exited with 0, and searches missed the first run's records.
- **Cause:** The editor guessed the deferred keys from the sizes of its recent imports.
- **Fix:** The leader queues the deferred keys in the table, and indexes them in place. See [deferred-index.md](../deferred-index.md). The command only waits
  for `searchable_version`.
- **Cost:** A publisher of 0.4.0 has no such queue, so with one the command exits with 3 if its relayout fails.
- **Test:** `a_repeated_import_ends_only_once_the_titles_of_its_killed_run_are_searchable`.
