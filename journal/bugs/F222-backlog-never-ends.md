# F222: the backlog of a busy client never ended

- **Found by:** An independent model tester, at 26cb810.
- **Symptom:** After one pause of 5 s, 57% of 600 lookups a second timed out for as long as the load lasted.
- **Cause:** The fix of K18 counted the wait for one of the 1,024 permits as a reason to join the backlog, which admits 128. That
  kept the queue.
- **Fix:** The wait counts from the first poll.
- **Cost:** None.
- **Test:** `recovery::lookups_that_have_waited_only_for_a_permit_query_at_full_concurrency`, which also compares the times and sizes
  of the queries for a present and an absent key.
