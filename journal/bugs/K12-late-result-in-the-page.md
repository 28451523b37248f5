# A late result cost a second query, in the page and the npm package

- **Found by:** A model tester of release 0.4.0 showed the known limit, and proposed the fix.
- **Symptom:** With about 7% of a core, a Node.js reader repeated 21 to 25 of 60 lookups of a large record, and none of a small one.
- **Cause:** A missed deadline discarded the verified row, so the only way to try again was a query.
- **Fix:** The refusal has `waitForResult`, and the page calls it at once ([the decision](../loader-worker.md#late-results-k12)). With that call in the tester's program, the relay saw no
  second query in 120 lookups, of which 3 were late.
- **Still open:** A late choice of a search's lookups, a program that queries again instead, and a late result that the floor has passed.
- **Cost:** A late result stays in memory for up to 30 s.
- **Test:** "is returned once by its refusal, without a request and after the close" in `web/test/late-results.test.ts`, and "shows a record and a ranking that have missed their deadline" in `web/test/page-recovery.test.ts`.
