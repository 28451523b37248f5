# A slow feed blocked deferred indexing

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Two edits a second with an `Import-Id` kept a deferred record out of searches for as long as they ran.
- **Cause:** Any such request postpones an automatic relayout, without a deadline.
- **Fix:** The leader queues the deferred keys in the table, and indexes them in place. See [deferred-index.md](../deferred-index.md). The same record was
  listed after 11 s.
- **Cost:** None.
- **Test:** `a_new_leader_indexes_deferred_records_beside_a_feed_while_an_operator_is_down`.
