# F743: the article before Rh was blood group A

- **Found by:** An independent model tester.
- **Symptom:** `I am a rhesus negative mother` listed the guide for group A first, and `Rh+ o Rh-` was exact for `O-`.
- **Cause:** The fix of F707 took every `a` or `o` before Rh for a group.
- **Fix:** The reader decides from the case and the neighbouring words. The index keeps its postings, so its revision stays.
- **Cost:** An all-lowercase `a rh negative plasma` is searched without the group. `group a` and `A` keep it.
- **Test:** `crates/core/search/tests/notation.rs`.

The guess behind this fix is gone. The [closed rule](../search-tokens.md#what-the-rule-costs) orders some of these cases differently.
