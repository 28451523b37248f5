# F704: leading numeral is not found

- **Found by:** An independent model tester.
- **Symptom:** `1型糖尿病` lists type II before type I.
- **Cause:** The fix of F571 needed a name before the letter.
- **Fix:** A word of another script after it suffices.
- **Test:** `crates/core/search/tests/notation.rs`.
