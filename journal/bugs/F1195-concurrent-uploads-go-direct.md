# Concurrent lookups on a slow uplink went direct

- **Found by:** A model tester of the fixes. The new rule for silence (F1060 to F1070) caused it.
- **Symptom:** 32 concurrent lookups on 750 kbit/s took 24 to 26 s, with about 130 relayed answers and 160 direct queries. 0.4.0 took 5.2 s.
- **Cause:** HTTP/2 interleaves the uploads, so the relay sent nothing for 4.9 s, and its probe was queued behind them. The rule allowed only for an operation's own upload. Another relay replied, all lookups moved, and the repeated uploads delayed each other.
- **Fix:** The timers also allow for the session's other outstanding queries at that relay, for up to 5 s. The rate follows from the lowest round trip, which load does not raise. The allowance ends once any operation has found the relay silent. Longer uploads are open as F1197.
- **Failed attempt:** Delaying only the move, up to the silence timeout. The other relay's quick views lowered that timeout to 3 s.
- **Cost:** A paused relay costs a client with many concurrent lookups on a distant link up to 5 s more.
- **Tests:** `concurrent_uploads_on_a_slow_link_cause_no_second_query`, and `concurrent_uploads_on_a_fast_link_add_little_to_the_cost_of_paused_relays` for the cost.
