# F890: the hyphen after `Ct值` was a minus

- **Found by:** An independent model tester.
- **Symptom:** `Ct值35` listed `Ct值30 隔离35天` before `Ct值-35`.
- **Cause:** The fix of F752 compared only the end of the name with `T值`.
- **Fix:** No Latin letter may precede the `T` or `Z`.
- **Test:** `crates/core/search/tests/notation.rs`.

The guess behind this fix is gone. The [closed rule](../search-tokens.md#what-the-rule-costs) orders some of these cases differently.
