# F130: the beginning of a late keyword found nothing

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "acetamin" found nothing after seven other keywords.
- **Cause:** A posting held only the first 64 bytes of keywords, so the reader saw no match.
- **Fix:** In revision 4 a posting also holds up to 64 bytes of the keywords that caused it.
- **Cost:** Such postings are larger, so their lists keep fewer records.
- **Test:** `keywords_keep_their_signs_numbers_and_beginnings_at_any_position` in
  `crates/core/search/tests/literal_matches.rs`.
