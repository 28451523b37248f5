# F887: a right-to-left line put a drug beside the next drug's dose

- **Found by:** An independent model tester. See the [report](../finds/thirteenth-page-and-search.md).
- **Symptom:** `1 amp. Adrenaline, 2 amp. Atropine` after a Hebrew word wrapped after the first dose.
- **Cause:** The fix of F749 took the dot of the first unit for the end of a sentence, but not that of the second.
- **Fix:** That dot ends nothing if the Latin text has another dose before a name. After a metric unit, which needs no dot, the other
  dose must be the last number. Since F975, the first dose must also follow a colon or end in `amp`, `tab` or `cap`.
- **Cost:** Sentences of the same shape are joined too, as before the fix of F749: `250 mg. Aspirin, 100 mg. Ibuprofen`.
- **Test:** `web/test/page-layout.test.ts`.
