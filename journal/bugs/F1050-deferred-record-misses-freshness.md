# Deferred records missed searches for over 60 s

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A record with `defer_index` was first listed after 62 to 66 s on a healthy cluster, and never while an operator was down. A correction did not
  index it.
- **Cause:** Only a relayout indexed it, at most once a minute and with all seven operators.
- **Fix:** The leader queues the deferred keys in the table, and indexes them in place. See [deferred-index.md](../deferred-index.md).
- **Cost:** The index stores each deferred key until then. If release 0.4.0 left deferred records and no relayout is possible, the leader indexes every record
  once.
- **Test:** `a_new_leader_indexes_deferred_records_beside_a_feed_while_an_operator_is_down`,
  `release_0_4_0_opens_whole_and_its_reverts_and_deferred_records_are_honoured`.
