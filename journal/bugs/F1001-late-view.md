# A late view timed the drawing

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A relay that delayed the first view told two guides apart in 96 to 100% of 24 visits, by the times of the requests for the parts.
- **Cause:** The main thread requested the parts when the view arrived, which it could not do while it drew.
- **Fix:** A loader worker makes all of the page's own requests ([the decision](../loader-worker.md)). A link's key is no longer put in a field before its query.
- **Cost:** See the decision.
- **Test:** "does not follow the drawing of a…" in `web/test/page-traffic.test.ts`.
