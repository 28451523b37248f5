# F882: "positive" anywhere in the term cancelled a spaced minus

- **Found by:** An independent model tester.
- **Symptom:** `Rh - mother with Rh positive baby` listed `Rh positive mother and baby` first.
- **Cause:** The fix of F742 took any "positive" as evidence that the dash is punctuation.
- **Fix:** A "positive" that directly follows a blood group or a receptor is no such evidence.
- **Cost:** The dash of `Rh - what to do if Rh positive` is a minus again. That of `Rh - mother with a positive baby` is
  still punctuation.
- **Test:** `crates/core/search/tests/notation.rs`.
