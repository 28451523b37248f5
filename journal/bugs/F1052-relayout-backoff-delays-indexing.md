# A relayout's backoff kept deferred records out of searches

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After an outage of a scan server of 8 minutes, a record stayed missing for another 96 s, and by the code for up to six hours.
- **Cause:** Each failed relayout doubled the delay of the next one, and nothing else indexed the record.
- **Fix:** The leader queues the deferred keys in the table, and indexes them in place. See [deferred-index.md](../deferred-index.md). The backoff remains, but
  no record waits for it.
- **Cost:** None.
- **Test:** `a_new_leader_indexes_deferred_records_beside_a_feed_while_an_operator_is_down`,
  `a_backlog_waits_only_for_a_fast_load_or_for_a_relayout_that_makes_progress`.
