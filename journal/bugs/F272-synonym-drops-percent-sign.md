# F272: a synonym removed `%`

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** With a synonym, "xylocaine 2%" lists "Lidocaine 1% 2 ml" first, as an exact match.
- **Cause:** The replaced term had only words and signs.
- **Fix:** It keeps `%` and the ends of clauses.
- **Cost:** None.
- **Test:** `synonym_keeps_a_percent_sign_and_the_rest_of_its_word` in `crates/core/search/tests/phrases.rs`.
