# F1077: two slow operators caused recurring refusals

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Refusals came in bursts at 38% of the peak, at the end of each avoidance period.
- **Cause:** An avoided operator had an empty queue and so no penalty. All readers returned to it at once, and their repeated lookups made the relays shed.
- **Fix:** An avoided operator counts as full, so its penalty decays over seconds and its first lookups probe it. A lookup beyond its credit is redirected before any operator works on it, and a backlog no longer makes a relay shed.
- **Cost:** An operator that was late once gets less than its share for about 5 s, unless the others have queues too. With 24 busy relays, slow operators still cause refusals, which is F1320.
- **Test:** `two_slow_operators_cause_neither_a_refusal_nor_more_work` in the client's simulation, and `relays/two_operators_fail_under_load.py`.
