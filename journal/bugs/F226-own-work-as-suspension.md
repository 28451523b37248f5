# F226: the network worker's own work counted as suspensions

- **Found by:** An independent model tester.
- **Symptom:** A Node.js client with 30 lookups and 14 searches a second has a median latency of 9 s.
- **Cause:** The monitor of K26 took every late timer for a suspension, and added 1 s to each batch.
- **Fix:** It subtracts the thread's CPU time. The process's was rejected, because it includes key-dependent work.
- **Cost:** Only Linux has that counter in Node.js 20, so deadlines are not lengthened elsewhere. The Rust monitor still counts a
  busy runtime, but its deadlines run concurrently.
- **Test:** "count no work of their own as a suspension" in `web/test/workers.test.ts`.
