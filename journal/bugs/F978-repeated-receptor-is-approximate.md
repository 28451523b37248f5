# F978: a repeated receptor makes a complete match approximate

The bug is open. No fix was tried.

- **Found by:** An independent model tester.
- **Symptom:** `HER2 - treatment if HER2 positive` is flagged as approximate.
- **Cause:** Since the fix of F882, the dash is a minus even if the same receptor is later called positive.
- **Why that fix stays:** F882 was worse: it listed the guide for the opposite status first.
- **Test:** `reproductions/page/repeated_receptor_is_approximate.mjs`, an expected failure.
