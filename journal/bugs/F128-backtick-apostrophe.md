# F128: backticks typed as apostrophes vanish

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** A decimal written with a backtick was drawn "25 ml".
- **Cause:** Two backticks in a paragraph are inline code.
- **Fix:** Code with a letter or digit beside a delimiter stays as source.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`.
