# F1082: the README's `get` missed its own `put`

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** `tpir get asthma` printed "not found in version 1" in 42 of 45 rounds.
- **Cause:** An acknowledgment means that the mirrors hold an edit. A relay learns of it with a scan server's next heartbeat, and the README's `get`
  did not ask for it.
- **Fix:** The README passes the acknowledged version to `--min-version`, and the floor file carries it to the search. Sending statuses sooner would
  only narrow the race, and P3 allows 60 s.
- **Cost:** A lookup without `--min-version` can still precede an edit that was just acknowledged.
- **Test:** `the_quick_start_gets_and_finds_the_record_that_it_has_put` in `readme.rs`.
