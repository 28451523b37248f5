# F274: a new client missed pins of an old index

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** A new client misses the pin "24/7" in an index of 0.3.0.
- **Cause:** That release stores the number as two words.
- **Fix:** Below revision 4, a number also matches its separate words.
- **Cost:** None.
- **Test:** `number_matches_its_separate_words_only_in_an_earlier_revision` in `crates/core/search/tests/phrases.rs`.
