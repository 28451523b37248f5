# F123: a synonym removed `<` and `>`

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "acetaminophen dose <12 years" listed the dose for over 12 first.
- **Cause:** The replaced term had every sign after its word.
- **Fix:** A sign keeps its side, and a meaning keeps the sign of its phrase.
- **Cost:** None.
- **Test:** `synonym_keeps_the_signs_of_the_term` in `crates/core/search/tests/phrases.rs`.
