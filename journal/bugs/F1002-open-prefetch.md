# An open prefetch timed the drawing

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A relay kept a prefetched part open, and read the drawing's duration from flow control or a reset.
- **Cause:** The main thread drained those replies for the whole visit.
- **Fix:** A loader worker makes all of the page's own requests ([the decision](../loader-worker.md)).
- **Cost:** See the decision.
- **Test:** "does not follow the drawing of a…" in `web/test/page-traffic.test.ts`.
