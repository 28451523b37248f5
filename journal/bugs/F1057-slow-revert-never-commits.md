# On a slow disk a revert never committed

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With 5 ms for each read, `tpir revert` restored none of 2,000 records in 100 s.
- **Cause:** The timeout of a request discarded its planning. Only a retry with the same idempotency key takes that over, and the parts of a revert have none.
- **Fix:** The timeout of a bulk request without a key restarts while the request is undecided and the leader has a quorum of receipts. The same revert took 72
  s.
- **Cost:** Such a request can stay open for longer than `edits.timeout_ms`.
- **Test:** `a_revert_is_committed_although_its_planning_outlasts_the_timeout`.
