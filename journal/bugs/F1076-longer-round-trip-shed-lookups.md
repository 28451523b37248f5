# F1076: a longer round trip made a relay shed until it restarted

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After the round trip to the operators rose by 300 ms, a lightly loaded relay refused a fifth of the lookups.
- **Cause:** The least latency since the link opened was both the base of the backlog and the allowance for a confirmation.
- **Fix:** That minimum now covers 5 to 10 s, and a delay below 0.8 s refuses nothing. The allowance is the measured time of the latest confirmation, up to 1 s.
- **Cost:** A path that is blocked again right after a long blockage is found up to 1 s later.
- **Test:** `the_least_latency_rises_within_ten_seconds`, `the_allowance_for_a_confirmation_follows_the_round_trip_in_both_directions`, and `relays/longer_round_trip_sheds_lookups.py`.
