# F711: rtl spaced cells swap columns

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left row, a Latin cell and the dose after it swap positions.
- **Cause:** Since the fix of F569, a run of spaces did not end Latin text.
- **Fix:** It does again, except for two spaces after punctuation.
- **Test:** `web/test/page-neighbours.test.ts`.
