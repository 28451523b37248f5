# F362: the last dose of a Latin list was detached

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left line, the 100 mg of "Warfarin - 5 mg, Vitamin B6 - 100 mg" is drawn before Warfarin.
- **Cause:** The fix of F263 joined a last dose only after a letter.
- **Fix:** A list takes every value that a dash, colon or `=` attaches.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`.
