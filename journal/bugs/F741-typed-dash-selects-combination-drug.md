# F741: a typed dash listed a combination drug first

- **Found by:** An independent model tester.
- **Symptom:** `paracetamol - 500 mg` listed `Paracetamol and codeine - 500 mg` before `Paracetamol 500 mg`.
- **Cause:** The fix of F567 let a dash on both sides override the score.
- **Fix:** Such a dash only breaks a tie, unless the title has that number as a negative temperature or score. A dash
  before a dose in mg, µg or IU is never a sign, so `paracetamol -500 mg` is right too. The rule that an exact title
  always comes first was rejected: `freezer - 70 C` would list +70 before -70.
- **Cost:** `base excess - 5` prefers the title with -5 only among equal titles.
- **Test:** `crates/core/search/tests/notation.rs`.

The guess behind this fix is gone. The closed rule brought the bug back, and [connectors](../search-tokens.md#connectors-f741) fixed it again.
