# A direct lookup whose five queries all reached silent replicas took 10 s

- **Found by:** A model tester of release 0.4.0. A first fix caused [F1193](F1193-equal-delay-resends.md) and was undone.
- **Symptom:** A connected client waited for the idle timeout, although each operator had a healthy replica.
- **Cause:** A round without any reply cannot tell silent replicas from a delay of all operators, and so resent nothing.
- **Fix:** The client compares, as it does with [relays](../relay-failover.md). After 1 s it asks the same endpoints for their heads, which slow scans do not delay. If those stay silent it asks other
  replicas. It resends the queries only if three of those reply, and the first are still silent 0.3 s later. Concurrent lookups share the heads. None is sent while an operator
  reports overload, while replies are arriving, or while the client's [own uploads](F1197-long-concurrent-uploads.md) may fill its link.
- **Cost:** A delay of over 1 s at all operators causes one head for each endpoint in use, and a pause of all servers one more at another replica. The protocol's promise therefore says "no further
  query" instead of "no further request". Operators with a single endpoint get neither.
- **Not changed:** A new reader whose first connections are all silent (K44). It has no endpoint that has ever replied, so an earlier probe would be a sixth handshake for every reader on a slow link or in an overload.
- **Tests:** `connected_reader_leaves_silent_replicas_within_two_seconds_if_all_of_its_queries_reach_them`, and against F1193 `slow_scans_and_a_pause_of_all_replicas_cause_no_resend_and_few_heads` and `queries_that_wait_in_the_uplink_cause_no_resend`.
