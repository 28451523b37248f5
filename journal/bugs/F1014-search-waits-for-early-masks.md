# A search waited for early masks at a silent relay

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The hits appeared after 10 s, although another relay had answered.
- **Cause:** The ranking waits until the early masks have left, and nothing cancelled them when their relay failed.
- **Fix:** A preparation's request loses its permission once its relay has failed, and the driver cancels it at the operation's next request. The same search takes 0.9 s. See [relay-failover.md](../relay-failover.md).
- **Cost:** The next lookup has no early masks.
- **Test:** `early_masks_are_cancelled_once_a_search_has_left_their_relay`.
