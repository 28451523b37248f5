# An import was unsearchable for 122 s while a scan server was down

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The command waited for its relayout to time out before it indexed its titles.
- **Cause:** `can_relayout` looks only at the mirrors, and nothing else ran during the relayout.
- **Fix:** The leader queues the deferred keys in the table, and indexes them in place. See [deferred-index.md](../deferred-index.md). It does so once a
  relayout stalls.
- **Cost:** None.
- **Test:** `an_import_does_not_wait_out_a_relayout_that_lacks_a_scan_server`, `a_backlog_waits_only_for_a_fast_load_or_for_a_relayout_that_makes_progress`.
