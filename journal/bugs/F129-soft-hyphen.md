# F129: a soft hyphen joins digits

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "1-2 tablets" with U+00AD was drawn "12 tablets".
- **Cause:** It has no width.
- **Fix:** Beside a digit it becomes a hyphen. Other invisible characters between digits become U+FFFD.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`.
