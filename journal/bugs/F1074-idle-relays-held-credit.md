# F1074: relays without readers held the credit of busy ones

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With 24 relays and readers on two, half of all lookups were refused at 58% of the peak.
- **Cause:** A link could add only the spare credit divided by the number of all links. A query without credit failed at once, and two failures bought a full query.
- **Fix:** A link gets its max-min fair share: all that the others do not use (`crates/core/credit`). A lookup without credit [waits in one queue](../relay-admission.md).
- **Cost:** The grants add up to more than the total, so several relays that become busy within one heartbeat can exceed it briefly.
- **Test:** `idle_links_hold_no_credit_and_saturated_ones_get_equal_parts` in `pool.rs`, and `relays/idle_relays_cause_refusals.py`.
