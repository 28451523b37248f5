# F261: an Arabic comma reversed a number

- **Found by:** An independent model tester.
- **Symptom:** "2،5 mg" is drawn "5،2" in a right-to-left line.
- **Cause:** That comma ended a value everywhere.
- **Fix:** Between digits it counts as an ASCII comma.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`, in Chromium and Firefox.
