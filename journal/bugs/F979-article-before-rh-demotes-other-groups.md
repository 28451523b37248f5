# F979: an article before Rh demotes a title that names another group

- **Found by:** An independent model tester.
- **Symptom:** `transfusion for a Rh negative child` demotes a fitting title that also names `O negative`.
- **Cause:** Since the fix of F883, an `a` before Rh demotes a title that names only other groups, even if it is an article.
- **Why that fix stays:** F883 was worse: it listed the guide for another blood group first.
- **Fix:** The list of blood groups went with the [closed rule for tokens](../search-tokens.md).
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
