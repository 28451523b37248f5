# F125: other apostrophes disabled pins

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "I don´t want to live" found nothing.
- **Cause:** Only three characters counted as apostrophes; the others ended a word.
- **Fix:** A phrase accepts any separator before the ending of an English contraction.
- **Cost:** None.
- **Test:** `phrase_matches_with_any_apostrophe` in `crates/core/search/tests/phrases.rs`.
