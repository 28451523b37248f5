# F278: another concentration was an exact match

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "morphine 10 mg/ml" lists 10 mg/5 ml first, as an exact match.
- **Cause:** Units had no denominator and were only Latin, and an attached `mcg` was not `µg`.
- **Fix:** A concentration with another volume changes the meaning, as in F122. The units include Cyrillic and Arabic
  ones, and the symbols of micrograms are equal wherever they stand.
- **Cost:** None. Units of other languages are still ordinary words.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
