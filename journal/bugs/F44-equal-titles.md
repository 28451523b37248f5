# F44: different doses are labelled as one title

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** 2.5 mg and 25 mg were "1 of 2" and "2 of 2 with this title".
- **Cause:** The comparison removed punctuation and spaces, and folded `10⁶` to `106`.
- **Fix:** Titles are equal only up to repeated spaces, and up to case if they have no digit (`mIU` is not `MIU`).
- **Cost:** Titles that differ in punctuation get no ordinal.
- **Test:** `web/test/page-actions.test.ts`.
