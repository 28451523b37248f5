# F271: a synonym replaced a whole Thai or Korean word

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** A synonym inside a Thai or Korean word replaces all of it, so low blood pressure lists high blood
  pressure as an exact match.
- **Cause:** The fix of F124 matched inside a token, and replaced the token.
- **Fix:** The longest phrase wins, and the rest of the word stays in the term. Pins see the meaning of every phrase in
  the word.
- **Cost:** A hit for the meaning is approximate if the word has a particle.
- **Test:** `synonym_keeps_a_percent_sign_and_the_rest_of_its_word` in `crates/core/search/tests/phrases.rs`.
