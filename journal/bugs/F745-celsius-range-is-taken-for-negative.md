# F745: the end of a Chinese range was negative

- **Found by:** An independent model tester.
- **Symptom:** `2摄氏度-8摄氏度` was read as 2 and -8.
- **Cause:** A range needed a unit of one token.
- **Fix:** The text after the two numbers is compared, whatever its length. A dash directly after a
  temperature is also that of a range.
- **Cost:** None in the labelled searches.
- **Test:** `crates/core/search/tests/notation.rs`.
