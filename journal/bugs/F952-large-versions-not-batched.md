# F952: F822 remained for large versions

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-storage.md).
- **Symptom:** With values of 600 KB and fsyncs of 100 ms, a follower lagged, and another's crash paused edits for 6 to 15 s.
- **Cause:** `select_successors` batched at most 1 MiB, so that the history's transaction stayed below what one transaction may expire.
- **Fix:** A transaction may expire what it inserts and 4 MiB more, so its size no longer matters to expiry. A batch has up to 16 MiB.
- **Result:** In one run of the tester's script, the follower was 6 versions behind after 491 edits, and the crash paused edits for under 0.5 s.
- **Cost:** A follower with a backlog writes up to 16 MiB more in one transaction of the history, and expires as much.
- **Test:** `a_backlog_is_applied_in_one_commit_with_all_its_history`, now with replaced values of 1 MiB, and `a_large_transaction_expires_as_much_as_it_inserts`.
