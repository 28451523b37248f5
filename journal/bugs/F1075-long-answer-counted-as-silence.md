# F1075: a long answer counted as silence

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With one 1 MiB record and links of 300 Mbit/s, relayed lookups failed and readers went direct.
- **Cause:** Heartbeats wait behind an answer, and only a complete frame showed that a replica was alive.
- **Fix:** Every 16 KiB of a frame count too, which is a minimum rate of 1.3 Mbit/s (`link/liveness.rs`). No query is resent behind such a frame. Requests count as unconfirmed only in intervals with a heartbeat.
- **Cost:** One lock of the link for each read. An operator that sends a long frame slowly is found by the rule for late members instead.
- **Test:** `a_long_frame_is_no_silence_while_it_arrives_at_the_minimum_rate` in `liveness.rs`, and `relays/long_answer_counts_as_silence.py`.
