# One refusing relay beside a dead one blocked new readers

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** 39 of 40 readers were refused beside seven idle operators.
- **Cause:** After one refusal, the failure of every other relay counted as an overload too.
- **Fix:** Only two relays' refusals, or that of the only listed URL, refuse a lookup. Otherwise the reader asks once more and goes direct. The harness has the scenario `relay-refusals-and-loss`, which allows no outage. See [relay-failover.md](../relay-failover.md).
- **Cost:** In a real overload of the last working relay, the readers that it sheds twice show their addresses.
- **Test:** `one_refusing_relay_beside_failed_ones_blocks_no_reader`, `the_last_working_relay_is_asked_again_before_the_reader_goes_direct`.
