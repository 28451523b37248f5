# F48: the opposite sign came first

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "blood type O-" listed O+ first, and `HER2-` matched the keyword `HER2+` exactly.
- **Cause:** A contradiction only lowered a score, which a shorter title outweighed. Keywords were stored without signs.
- **Fix:** The order of F49. Named signs count on both sides, and revision 4 stores the signs of keywords.
- **Cost:** Keywords get their signs at the first relayout after the upgrade.
- **Test:** `keywords_keep_their_signs_numbers_and_beginnings_at_any_position` in
  `crates/core/search/tests/literal_matches.rs`, and the test of F49.
