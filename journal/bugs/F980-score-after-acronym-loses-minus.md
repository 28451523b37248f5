# F980: a score after an acronym loses its minus

- **Found by:** An independent model tester.
- **Symptom:** `BMIz值-2` lists `BMIz值2` first.
- **Cause:** Since the fix of F890, no Latin letter may precede the `T` or `Z` of a score.
- **Why that fix stays:** F890 was worse: names such as `Ct值` and `ALT值` are more common.
- **Fix:** Under the [closed rule for tokens](../search-tokens.md), a dash directly before a number is always its sign.
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
