# Paused relays cost a new reader 4.3 to 6.2 s

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The wait grew with the number of relays.
- **Cause:** Each relay had its own timeout, one after the other.
- **Fix:** All relays are probed within 1.5 s, and fail together after 3 s. `tpir get` took 3.3 s with two and with three. See [relay-failover.md](../relay-failover.md).
- **Cost:** Every listed relay sees that reader.
- **Test:** `a_fast_link_goes_direct_within_three_and_a_half_seconds_however_many_relays_pause`.
