# F845: a burst of lookups in Chromium answered none

- **Found by:** An independent model tester.
- **Symptom:** A page started 1,000 lookups at once, more than it could finish within their timeout. None was answered in three runs, and 49 in a fourth.
- **Cause:** The pacing of F472 needs `setImmediate`. In a browser every lookup sent its heads before any sent its query.
- **Fix:** A browser starts 32 operations, and another whenever one reaches its first key-dependent step, ends, or has run for 1 s. F992 later ended a start at its third reply.
- **Cost:** A burst starts at most 32 operations in the time of one. Operations that wait for a version delay later ones by 1 s for each 32.
- **Test:** `page/browser_burst_times_out_all_lookups.mjs`, and `web/test/start-limiter.test.ts`.
