# F972: a spaced dash listed the decrease of a dose first

- **Found by:** An independent model tester.
- **Symptom:** `insulin - 10 units` listed `Insulin correction -10 units` before `Insulin: 10 units at bedtime`.
- **Cause:** The fix of F885 let a spaced dash select any number with a written minus, except before a few units.
- **Fix:** That fix is undone.
- **Cost:** [F885](F885-spaced-minus-selects-positive-value.md) is open again. A typed dash is more often punctuation
  than a minus.
- **Test:** `crates/core/search/tests/notation.rs`.
