# F626: a leading separator selected another dose

- **Found by:** An independent model tester.
- **Symptom:** `،5 mg` listed 5 mg as exact, and the title `2 .5 mg` was exact for 0.5 mg.
- **Cause:** Each token had only one of its two readings.
- **Fix:** Digits that may be decimals are exact only for digits that may be decimals too. `،5` matches 0.5 with the
  grade `Ambiguous` of F567.
- **Cost:** The title "Day 2. 5 mg" is approximate for "5 mg".
- **Test:** `crates/core/search/tests/notation.rs`.
