# F50: a new word was not searched

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "heartburn" missed a new "Heartburn in pregnancy" until a relayout.
- **Cause:** Corrections and splits of a word that the vocabulary lacks took all lookups, so its own list was never
  read.
- **Fix:** The own list of an unknown word comes first, for up to half of the lookups. In a short term it takes the
  lookup of the title list. The number of lookups is unchanged.
- **Failed attempts:** Promoting every unknown word left no lookup for corrections: four misspelt words found nothing,
  and nor did "amoxicillin 250mg/5ml". Always keeping the title list gave 205 of 220.
- **Cost:** A long term with an unknown word has one list fewer for its other words; see F49 for the figures.
- **Test:** `new_record_is_found_by_a_word_that_the_vocabulary_lacks` and
  `whole_title_is_found_among_many_new_ones_with_its_words` in `crates/core/search/tests/literal_matches.rs`.
