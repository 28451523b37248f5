# An endless prefetch filled the memory

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A relay's endless reply to the first view took 1.9 GiB.
- **Cause:** The prefetch had no limit.
- **Fix:** The view is limited to 1 MiB, and each of at most eight parts to 16 MiB, which are not kept. The client fetches anything longer under its own limits.
- **Cost:** None below those sizes.
- **Test:** "does not follow the drawing of a…" in `web/test/page-traffic.test.ts`.
