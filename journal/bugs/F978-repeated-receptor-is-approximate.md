# F978: a repeated receptor makes a complete match approximate

- **Found by:** An independent model tester.
- **Symptom:** `HER2 - treatment if HER2 positive` is flagged as approximate.
- **Cause:** Since the fix of F882, the dash is a minus even if the same receptor is later called positive.
- **Why that fix stays:** F882 was worse: it listed the guide for the opposite status first.
- **Fix:** The list of receptors is gone, and the fitting title is first. The result stays approximate, because the [closed rule for tokens](../search-tokens.md) flags every detached sign.
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
