# F425: a long Chinese term always missed the deadline of the ranking

- **Found by:** An independent model tester.
- **Symptom:** With 100 synonyms, Node.js refused 14 of 16 searches for a term of 330 characters.
- **Cause:** Each record was compared with every token of the term, and each ideograph took every comparison of a word.
- **Fix:** Word order counts in the first 25 tokens and negation in the first 48. Two ideographs are only tested for
  equality. Three runs on an overloaded host then refused 1 or 2 of 16.
- **Remainder:** An English term of 1,000 characters with 100 matching synonyms was still refused: see
  [F495](F495-synonyms-miss-deadline.md).
- **Cost:** None in the labelled searches, whose first hits are unchanged.
- **Test:** `word_order_counts_only_at_the_start_of_a_long_term` in `crates/core/search/tests/literal_matches.rs`. Only the
  script measures the time.
