# F952: F822 remains for large versions (open)

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-storage.md).
- **Symptom:** With values of 600 KB and fsyncs of 100 ms, a follower lagged, and another's crash paused edits for 6 to 15 s.
- **Cause:** `select_successors` batches at most 1 MiB, so that the history's transaction stays below what one transaction may expire.
- **Fix:** Not tried.
- **Test:** `reproductions/storage/large_versions_are_not_batched.py`, as an expected failure.
