# F262: the groups of a phone number were reversed

- **Found by:** An independent model tester.
- **Symptom:** An unlinked "800 4673" is drawn "4673 800" in a right-to-left line.
- **Cause:** Only a few shapes counted as phone numbers.
- **Fix:** Any groups with six digits and no unit are one value, with the arrow of F165.
- **Cost:** Two such bare numbers with one space between them also read from left to right.
- **Test:** `web/test/page-layout.test.ts`, in Chromium and Firefox.
