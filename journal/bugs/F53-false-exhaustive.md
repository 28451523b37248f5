# F53: a false claim to be exhaustive

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "wills" missed "Living will" with `is_exhaustive`.
- **Cause:** Stop words have no postings, and only the typed text was compared with them.
- **Fix:** A word with the stem of a stop word does not make a search exhaustive.
- **Cost:** None. "wills" alone still does not find that title.
- **Test:** `inflection_of_a_stop_word_is_not_exhaustive` in `crates/core/search/tests/literal_matches.rs`.
