# F743: the article before Rh was blood group A

- **Found by:** An independent model tester.
- **Symptom:** `I am a rhesus negative mother` listed the guide for group A first, and `Rh+ o Rh-` was exact for `O-`.
- **Cause:** The fix of F707 took every `a` or `o` before Rh for a group.
- **Fix:** The reader decides from the case and the neighbouring words. The index keeps its postings, so its revision stays.
- **Cost:** An all-lowercase `a rh negative plasma` is searched without the group. `group a` and `A` keep it.
- **Test:** `crates/core/search/tests/notation.rs`.

The guess behind this fix is gone. The [closed rule](../search-tokens.md#what-the-rule-costs) orders some of these cases differently.

## F743: `I am a rhesus negative mother` listed blood group A first

### Symptom

Fixed in 0.3.1, and back in 0.4.0, whose test then asserted the wrong order.

### Cause

The article counted as the group's letter whenever the next word matched, and the other title was one word longer.

### Fix

After a stop word, a lowercase "a" is a letter only if the title goes on as the whole term does. Three or more content words in a row raise the score by a fifth. The first change alone did not suffice. See [the decision](../typed-tokens-first.md).

### Test

`article_before_a_sign_is_no_blood_group`
