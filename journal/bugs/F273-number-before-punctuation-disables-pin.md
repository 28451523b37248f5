# F273: a number disabled a pin

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "dumped at 16, kms" and "988/911" miss their pins.
- **Cause:** The fix of K38 took a unit across punctuation, and that of F47 made one token of two numbers.
- **Fix:** A unit is in the clause of its number. Pins also match each side of a slash between numbers of three or more
  digits.
- **Cost:** A pin for "125 mg" matches "250/125 mg".
- **Test:** `phrase_matches_beside_a_number_but_not_inside_one` in `crates/core/search/tests/phrases.rs`.
