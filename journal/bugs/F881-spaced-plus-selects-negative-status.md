# F881: a plus between spaces listed the negative guide first

- **Found by:** An independent model tester.
- **Symptom:** `HIV + mother` listed `HIV negative mother` first.
- **Cause:** The fix of F742 removed the rule for a spaced plus with that for a dash.
- **Fix:** A spaced plus again lowers a title in which the word is negative.
- **Cost:** So does a plus that means "and": `covid + negative test` finds that title only approximately.
- **Test:** `crates/core/search/tests/notation.rs`.
