# A cached page sent readers direct

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With a `Date` of ten minutes ago and `Age: 600`, the page rejected every announcement.
- **Cause:** The origin's clock ignored `Age`.
- **Fix:** The time is `Date` plus `Age`.
- **Cost:** None.
- **Test:** "adds the age of a cached page to its date" in `web/test/page-recovery.test.ts`.
