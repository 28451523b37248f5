# F885: a spaced minus lists the positive value first

- **Found by:** An independent model tester.
- **Symptom:** `glasses - 6 diopters` lists `+6 diopters` first. Likewise `T-score - 2.5` for `T-score of -2.5`,
  `base excess - 5`, `RASS - 2` and `conservar - 20 grados`.
- **Cause:** Since the fix of F741, the dash selects only the negative values of a short list of units and scales. That
  fix stays: a typed dash is more often punctuation than a minus, and F741 affected doses.
- **Failed attempt:** The dash selected any number with a written minus, except before a unit such as mg or ml, or an
  English unit of time. That caused the worse [F972](F972-spaced-dash-selects-dose-decrease.md), and was undone.
- **Fix:** The [closed rule for tokens](../search-tokens.md) flags a detached sign as approximate, and prefers a title that has that sign after the same word.
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
