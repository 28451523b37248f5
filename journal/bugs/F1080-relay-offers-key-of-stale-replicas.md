# F1080: relays offered a sealing key that only stale replicas held

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With two of three replicas cut off from a restarted mirror, and two other operators down, relayed lookups failed for two minutes.
- **Cause:** The key came from the majority of the replicas and the version from the best one, which lacked that key.
- **Fix:** Only the operator's best replicas vote for the key, and only holders of that key make its claim.
- **Cost:** None.
- **Test:** `a_relay_offers_the_key_of_the_current_replica_and_not_that_of_two_stale_ones` in `relay_keys.rs`.
