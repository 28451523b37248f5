# F742: a dash between spaces listed the negative guide first

- **Found by:** An independent model tester.
- **Symptom:** `HIV - what to do if positive` listed `HIV negative with a positive partner` first.
- **Cause:** The fix of F701 lowered every title whose sign differed from a typed dash.
- **Fix:** That rule is removed, and the dash only breaks a tie. The older rule of F491, for blood groups and receptors,
  had the same mistake. It no longer applies if the term says "positive", or to the letter of "hepatitis B".
- **Cost:** `HIV - partner` prefers `HIV-` to `HIV+` only among equal titles, and the test of F701 now has such titles.
  `HER2 - pregnancy` and `Rh - pregnancy` still select the negative guide, as F491 records.
- **Test:** `crates/core/search/tests/notation.rs`.
