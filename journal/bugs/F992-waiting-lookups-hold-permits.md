# F992: a browser's lookup times out behind hundreds that only wait

- **Found by:** An independent model tester, in the fix of F845. See the [report](../finds/fifteenth-clients.md).
- **Symptom:** Behind 200 lookups that wait for `minVersion`, a lookup with a timeout of 5 s is refused.
- **Cause:** Each keeps one of 32 start permits for 1 s.
- **Fix:** A start ends at the operation's third reply. Every start still has to pass the browser's queue of requests, which is what F845 needs, but no longer waits for a version or for the slowest operators.
- **Result:** On two cores of a loaded host, the lookup behind 200 waiting ones succeeded after 4.2, 4.8 and 3.9 s, since each of those still sends a round of heads. There, 200 ordinary lookups took 4.7 s.
  F845's burst of 1,000 got 422, 310 and 323 answers, where it needs 20.
- **Also tried:** The state machine reported that a lookup was in the backlog (2.9 s; burst 304), or also that it had a third answer (4.0 s; burst 334, 513 and 376). That needed two conditions and a binding for about the same result.
  With two operators down and one delayed by 900 ms, the three variants answered 229 to 273, 277 to 400, and (this fix) 233 to 389 of 400 lookups. The two cores limited those runs, so they do not rank the variants.
- **Limit:** If fewer than three operators reply within 1 s, a browser still starts 32 operations a second.
- **Test:** The two tests of "a browser's start" in `web/test/workers.test.ts`.
