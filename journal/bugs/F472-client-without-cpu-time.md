# F472: a client that lacks CPU time completes nothing

- **Found by:** The control of F332's script, on a host with a load above 160.
- **Symptom:** Node.js timed out all 6,000 lookups at 100 a second. Its network thread got about 10% of a core and needs 55%. The code
  before the fixes of K8 and F471 did the same. A process with 20 lookups a second beside it refused none.
- **Cause:** 1,024 concurrent operations shared too little CPU time for any to finish. The queue behind them then admitted each lookup just before its
  deadline. The Rust client had the second fault too.
- **Fix:** Node.js starts one operation in each turn of its event loop, so new ones get only the time that the running ones leave. In every client, an
  operation that has waited for half of its timeout yields to newer ones.
- **Result:** With 10% of the time, the client answered none of 7,500 lookups, nor any that started in the next 15 s. It now answered at least 104 of each 1,500, and all
  from 15 s before the end. The others time out in the queue.
- **Limit:** With 3% of the time it answered as few as 6 of 1,500, and recovered as quickly; that is open as F802. A browser has only the second rule.
- **Cost:** An overloaded client no longer serves its lookups strictly in order of arrival.
- **Test:** `native::client_at_twice_its_capacity_answers_half_of_the_lookups_whatever_the_key`, the two tests of `Semaphore` in `web/test/workers.test.ts`, and
  `reproductions/clients/node_cpu_starvation.py`.
