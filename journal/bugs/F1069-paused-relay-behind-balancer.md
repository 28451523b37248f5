# A paused relay behind a load balancer went unnoticed

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A quarter of the lookups took 5 to 15 s.
- **Cause:** Progress was kept for each URL, so replies from the other relay restarted the timer of a lost query.
- **Fix:** Each request has its own progress, and other replies count for it only until a later request is answered. The nginx sample uses `least_conn`. See [relay-failover.md](../relay-failover.md).
- **Cost:** Under round robin, each query that reaches the paused relay still costs 2.5 s, and 49 of 393 lookups took over 5 s (F1190). With the sample, none did.
- **Test:** `replies_to_other_requests_do_not_hide_a_query_that_is_lost_behind_a_balancer`.
