# An applied put was reported as forbidden

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After a leader crash between an upgrade and its index rebuild, the retry of an applied put got 403.
- **Cause:** The check that every replica is upgraded ran before the lookup of the idempotency key.
- **Fix:** Its error travels with the request, and counts only if that is no duplicate. The checks of search pins and of a credential's expiry time had the same
  mistake.
- **Cost:** These rejections wait for the sequencer.
- **Test:** `an_applied_request_is_not_rejected_when_it_is_repeated_while_a_replica_is_down`.
