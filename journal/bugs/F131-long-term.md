# F131: a long term disabled pins

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** A phrase after byte 1,024 was ignored, and no limit was documented.
- **Cause:** The term was cut before pins were matched.
- **Fix:** Pins are matched in the first and the last 2 KiB, through a table of the phrases by first character. The
  limit is documented.
- **Failed attempts:** Comparing every phrase with every word of 16 KiB took 30 to 140 ms. That misses the deadline of
  the ranking, so a refusal would have depended on the term.
- **Cost:** The middle of a term of over 4 KiB is not read. The slowest long term that was tried takes 6 ms, against a
  deadline of 25 ms.
- **Test:** `phrase_matches_at_the_end_of_a_long_term` in `crates/core/search/tests/phrases.rs`.
