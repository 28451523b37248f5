# A reader gave up before its last relay

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With one of eight relays working, two thirds of the readers went direct, or a fifth were refused.
- **Cause:** An operation turned to at most three relays, or six without the fallback.
- **Fix:** The limits are gone. An operation keeps a record for each relay, and probes the others while one is silent. See [relay-failover.md](../relay-failover.md).
- **Cost:** With all relays dead, a new reader tries each twice.
- **Test:** `a_new_reader_finds_the_only_working_relay`.
