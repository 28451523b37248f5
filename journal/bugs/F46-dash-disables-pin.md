# F46: a dash disabled a pin

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "I want to kill myself- help" did not list Suicide.
- **Cause:** The dash became the sign of the word, and phrases were compared as text with their signs.
- **Fix:** Phrases match token by token. A word without a sign matches any sign.
- **Cost:** None.
- **Test:** `phrase_matches_in_any_punctuation` in `crates/core/search/tests/phrases.rs`.
