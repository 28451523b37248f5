# F124: pins missed phrases inside words

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** Crisis pins did not match Thai, Korean, Arabic or Hebrew sentences.
- **Cause:** Phrases were compared with whole space-separated words.
- **Fix:** A phrase may start after an attached article, and start or end at a syllable of a script without spaces or of
  Korean.
- **Cost:** A short phrase can match inside an unrelated word of these scripts.
- **Test:** `phrase_matches_inside_words_of_scripts_that_join_them` in `crates/core/search/tests/phrases.rs`.
