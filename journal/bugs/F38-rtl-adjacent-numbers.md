# F38: two numbers change positions in a right-to-left line

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "Up to age 12 – 250 mg" in Hebrew read "up to age 250 – 12 mg".
- **Cause:** The fix of 0.3.0 took all text between two right-to-left words for one value, and forced it left to right.
- **Fix:** `values.ts` ends a value at a spaced dash, `=`, a bar, a tab, two spaces, or a number that follows a whole quantity.
  Values with one space between them get a wider gap, so that `3` and `500 mg` do not read as `3 500 mg`. A line or cell without
  letters takes the direction of its block; the first attempt drew it left to right, and failed the control of the reproduction.
- **Cost:** `12 250` and `1 : 2` are ambiguous. Short lists of Arabic, Persian and Hebrew words for ages, days and units decide;
  otherwise they are one number and a ratio. The older property test required `311 - 900`, and a spaced sign after a word, to be
  drawn left to right, which is this bug; those forms moved to the new test with the opposite expectation.
- **Test:** `web/test/page-layout.test.ts` compares drawn positions with the source in Chromium and Firefox. It has 36 seeds; 400
  passed once.
