# F1250: two lagging operators multiply the cost of every scan

- **Found by:** A model tester of the core, in release 0.4.0.
- **Symptom:** During a feed of 0.8 MB/s, two mirrors that were cut off together made a query cost the healthy operators 3 to 12 ms instead of 0.02 to
  0.2 ms. Of 300 lookups a second, 4 to 19% were refused through relays and 16% on the direct path. One mirror with one publisher follower has the
  same effect.
- **Cause:** Two nodes that reach each other report no stalled feed. The relay's `rank_version` and the direct client prefer the version with the most
  supporters, whatever its age, and each pass corrects its answers with every delta since (`delta_log.rs`).
- **Fix:** Open, and not attempted. Both rankings would need a bound on a version's age. Five operators of which two lie could then pass over the only
  version that all honest ones serve, so that one must stay a candidate.
- **Test:** `reproductions/relays/lagging_operators_multiply_scan_cost.py`, which is expected to fail.
