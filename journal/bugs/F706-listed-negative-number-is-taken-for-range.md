# F706: listed negative number is taken for range

- **Found by:** An independent model tester.
- **Symptom:** The title `4℃、-20℃` is an exact match for 20℃.
- **Cause:** Equal units made the dash that of a range.
- **Fix:** A dash after punctuation starts no range.
- **Test:** `crates/core/search/tests/notation.rs`.
