# F225: another process overtook every batch of a busy client

- **Found by:** An independent model tester.
- **Symptom:** Of two Node.js processes that share a floor, the busier one times out 79% of its lookups after one burst.
- **Cause:** Overtaken lookups repeated together, and so slowed each other until the other process had overtaken them again.
- **Fix:** After its second attempt, such a lookup joins the backlog with a limit of 16. A process whose single lookups take
  longer than the interval between edits can still be starved by a faster one, since no result may return below the shared floor.
- **Failed attempt:** A limit of 32 that ended at verification, with the usual polling, passed the simulation but left 1,424 of
  4,800 timeouts. The permit now covers decoding, and the waiting lookups together poll once a millisecond.
- **Cost:** Repeated attempts wait in turns.
- **Test:** `recovery::lookups_that_another_process_keeps_overtaking_repeat_a_few_at_a_time`, which also compares the traffic of
  different keys.
