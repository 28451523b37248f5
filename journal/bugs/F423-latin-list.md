# F423: the last dose of a Latin list was still detached

- **Found by:** An independent model tester.
- **Symptom:** In a right-to-left line, "Warfarin - stop; Aspirin - 100 mg" had 100 mg beside Warfarin.
- **Cause:** The fixes of F263 and F362 tried to recognise the shape of a list.
- **Fix:** Any Latin text of several words is one value, from its first letter or unit through the numbers after it.
  Only a bare number between a quantity and a right-to-left word stays outside.
- **Cost:** "Vitamin D - 400" before a Hebrew unit reads from the left as a whole, as it does in plain text.
- **Test:** `web/test/page-layout.test.ts`.
