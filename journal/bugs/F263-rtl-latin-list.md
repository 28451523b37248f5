# F263: a dose was joined to the next drug

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left line, "Warfarin: 5 mg, Aspirin: 100 mg" is drawn with Aspirin between Warfarin and its dose.
- **Cause:** Colons ended a value, and the comma did not.
- **Fix:** All text between two Latin words that only punctuation divides is one value.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`, in Chromium and Firefox.
