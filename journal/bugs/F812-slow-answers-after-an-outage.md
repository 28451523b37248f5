# F812: lookups take over 5 s just after an outage (open)

- **Found by:** The fault campaign, seed 101, at 1,200 lookups a second on a saturated host. Two of five runs failed, with 219 and 32 slow answers. None was wrong.
- **Trace:** The second failure, in the dev profile, logged each slow lookup's phases. 3,613 lookups from the outage were still unfinished 1.6 s after the first slow one had started. Those that started in its
  second waited up to 2.1 s for a permit, up to 2.1 s for answers, and up to 3.8 s in the order of results.
- **Not the cause:** The rule of F472. It applies after 5.35 s in the queue, half of this schedule's timeout. The longest wait was 4.5 s, and no lookup yielded.
- **Cause, in part:** The backlog and the order of results add up. By reading, the floor overtakes old lookups, which then reserve it and repeat, and newer results wait for them. The trace does not
  separate that wait from the queue of F502. One run of the client before F502 took 3.6 s there.
- **Fix:** None was attempted. Next, trace the two waits of `hold_result` separately.
- **Test:** `reproductions/faults/harness_schedule_fails.py many-liars`. It may not show on an idle host.
