# F126: a phone link drops the star of a short code

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "*4141" dialled 4141.
- **Cause:** The star counted as emphasis of the label.
- **Fix:** A star before the digits is part of the number.
- **Cost:** None.
- **Test:** `web/test/page-actions.test.ts`.
