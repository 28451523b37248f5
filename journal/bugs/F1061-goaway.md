# GOAWAY sent a busy client direct

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Behind the sample nginx, a third of the lookups went direct.
- **Cause:** nginx closes a connection after 1,000 requests. The session forgave one failed request, so the second marked the relay unreachable.
- **Fix:** Each operation repeats its own failed request. The sample raises `keepalive_requests`. See [relay-failover.md](../relay-failover.md).
- **Cost:** The repeated request waits 25 ms, and has new masks.
- **Test:** `a_closed_connection_sends_none_of_its_requests_direct`.
