# F883: blood group A was dropped as an article

- **Found by:** An independent model tester.
- **Symptom:** `a rh negative pregnancy` listed the guide for group O first.
- **Cause:** Since the fix of F743, an `a` that may be an article counted for nothing.
- **Fix:** After such an `a`, a title that has only another group with that Rh sign follows those with group A or no
  group. It uses the rule that keeps `haemophilia a` from `Haemophilia B`.
- **Cost:** Such a title is approximate, even if the `a` was an article.
- **Test:** `crates/core/search/tests/notation.rs`.
