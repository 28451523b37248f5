# F973: a plus that means "and" demotes the fitting title

- **Found by:** An independent model tester.
- **Symptom:** `warfarin + aspirin` lists another guide before `Warfarin- aspirin interaction`.
- **Cause:** Since the fix of F881, a spaced plus contradicts any negative sign of the word in a title, even a
  trailing dash.
- **Why that fix stays:** F881 was worse: it listed the guide for the opposite status first.
- **Fix:** Under the [closed rule for tokens](../search-tokens.md), a detached sign contradicts no word.
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
