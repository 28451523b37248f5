# F424: titles that differ in case were labelled as equal

- **Found by:** An independent model tester.
- **Symptom:** "Anti-C" and "Anti-c" were "1 of 2" and "2 of 2 with this title".
- **Cause:** Case was ignored in a title without a digit.
- **Fix:** Case always counts.
- **Cost:** "MEMORIAL HOSPITAL" and "Memorial Hospital" have no such label. Their keys are still shown.
- **Test:** `web/test/page-actions.test.ts`.
