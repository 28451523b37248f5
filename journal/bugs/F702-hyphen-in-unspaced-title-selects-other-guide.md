# F702: hyphen in unspaced title selects other guide

- **Found by:** An independent model tester.
- **Symptom:** The hyphen of a Chinese name or age range counts as a minus sign.
- **Cause:** The fix of F567 took every such hyphen for a doubtful sign.
- **Fix:** It is one only before degrees. Elsewhere a typed hyphen prefers the titles that have it.
- **Test:** `crates/core/search/tests/notation.rs`.

The guess behind this fix is gone. The [closed rule](../search-tokens.md#what-the-rule-costs) orders some of these cases differently.
