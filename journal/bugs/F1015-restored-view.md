# A restored tab reused an old view

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After Back, the first search needed further round trips.
- **Cause:** Browsers ignore `max-age=0` in a history navigation.
- **Fix:** The view is requested with `cache: "no-cache"`.
- **Cost:** The request has `Cache-Control: max-age=0`, so a cache that obeys readers passes it to the relay.
- **Test:** "validates its first view, which a restored tab may have in its cache" in `web/test/page-recovery.test.ts`.
