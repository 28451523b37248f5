# F701: hyphenated word selects negative status

- **Found by:** An independent model tester.
- **Symptom:** The hyphen of `HIV-infected` lists the negative guide first.
- **Cause:** The fix of F567 preferred a title with any typed dash as its sign.
- **Fix:** After a word, only a dash between spaces counts, and it only lowers a title with the opposite sign.
- **Test:** `crates/core/search/tests/notation.rs`.
