# A paused relay cost a new reader a second

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Relays that paused 2% of the time raised p99 to a second.
- **Cause:** Failover was serial, on a fixed timer.
- **Fix:** After 300 ms without a byte, the reader asks another relay for its view, and takes the first reply. See [relay-failover.md](../relay-failover.md).
- **Cost:** A new reader on a slow link may open a second connection.
- **Test:** `one_paused_relay_costs_a_few_round_trips`.
