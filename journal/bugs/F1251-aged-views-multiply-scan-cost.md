# F1251: searches with an old view slow down everybody's lookups

- **Found by:** A model tester of the core, in release 0.4.0.
- **Symptom:** During a feed of 250 titled puts a second, nine searches a second from readers whose view was 17 s old raised the lookups' median from
  60 ms to between 220 and 320 ms. None was refused.
- **Cause:** A client reuses a view for 20 s before a search. One such query makes its pass expand and scan every delta since that version
  (`delta_log.rs`), and the other queries wait.
- **Fix:** Open, and not attempted. A scan server could correct old queries outside the shared pass. A shorter reuse would cost each search a round
  trip, and leave clients of 0.4.0.
- **Test:** `reproductions/relays/aged_views_multiply_scan_cost.py`, which is expected to fail.
