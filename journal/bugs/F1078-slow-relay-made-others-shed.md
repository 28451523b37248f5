# F1078: one relay's slow link made the others shed

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The healthy relay refused about 3% of its lookups at 42% of the peak.
- **Cause:** An answer counted as scan backlog until its relay's socket had taken it.
- **Fix:** A scan server counts unsent answers separately. They limit only the credit of links that have them, and are not reported as backlog.
- **Cost:** A scan server can hold about twice as many unsent answers and queries together.
- **Test:** `unsent_answers_are_no_backlog_and_limit_only_slow_links` in `pool.rs`, and `relays/slow_relay_makes_others_shed.py`.
