# One paused relay cost a phone 21 s and its address

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** On slow 4G, a search took 21 s and went direct beside a healthy relay.
- **Cause:** Timeouts of 8 and 20 times the first view's latency ran one after the other, and used up the relays' time.
- **Fix:** One rule for silence compares the relay with another. The same search takes 2.0 to 2.2 s. See [relay-failover.md](../relay-failover.md).
- **Cost:** A request that is late causes a request for a view.
- **Test:** `one_paused_relay_costs_a_few_round_trips`.
