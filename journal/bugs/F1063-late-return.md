# A client stayed direct for 30 s after the relays had returned

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After an outage of 34 s, lookups stayed direct for up to 32 s.
- **Cause:** Each failed probe doubled the time to the next, even without any working relay.
- **Fix:** During an outage, lookups probe each relay once a second. Any view ends the outage. See [relay-failover.md](../relay-failover.md).
- **Cost:** One small request a second to each failed relay, while all have failed.
- **Test:** `no_lookup_or_preparation_is_direct_two_seconds_after_an_outage_of_any_length`.
