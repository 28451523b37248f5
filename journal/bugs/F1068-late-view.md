# One late view lengthened every later failover

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After one pause, the next cost 12 s instead of 2.5 s.
- **Cause:** Timeouts were 20 times the last view's latency, which a busy client never measured again.
- **Fix:** Every faster query lowers the estimate, which is capped at 1 s. The timeout is capped at 10 s. See [relay-failover.md](../relay-failover.md).
- **Cost:** None.
- **Test:** `a_late_view_does_not_lengthen_later_timeouts`.
