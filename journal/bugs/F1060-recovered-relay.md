# A client went direct beside a recovered relay

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After a rolling restart of the relays, or one lookup while offline, the next lookup went direct although a relay had been ready for 8 s.
- **Cause:** A failure excluded its relay until a probe succeeded, and no lookup waited for a probe.
- **Fix:** Failures only order the relays. A lookup skips them only during an outage that was confirmed within 2 s. See [relay-failover.md](../relay-failover.md).
- **Cost:** A client that makes a lookup less often than every 2 s waits 3 s for paused relays each time.
- **Test:** `a_rolling_restart_of_the_relays_sends_no_lookup_direct`, `no_lookup_or_preparation_is_direct_two_seconds_after_an_outage_of_any_length`.
