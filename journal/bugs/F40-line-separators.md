# F40: a line separator without width joins digits

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "Week 1", CR, "5 mg" was drawn "Week 15 mg".
- **Cause:** Browsers give CR, VT, FF and U+2028 no width.
- **Fix:** `characters.ts` turns them into LF before parsing, and again in each drawn block, which covers titles, keys, field
  names and character references. Other controls become U+FFFD.
- **Cost:** None measured.
- **Test:** `web/test/page-layout.test.ts`.
