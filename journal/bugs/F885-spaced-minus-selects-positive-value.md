# F885: a spaced minus listed the positive value first

- **Found by:** An independent model tester.
- **Symptom:** `glasses - 6 diopters` listed `+6 diopters` first.
- **Cause:** Since the fix of F741, the dash selected only the negative values of a short list of units and scales.
- **Fix:** It selects any number with a written minus, except before a unit such as mg or ml, or an English unit of
  time.
- **Cost:** A title with a dash in the form of a minus (`-2 tablets`) is preferred for `- 2 tablets`, as before that
  fix.
- **Test:** `crates/core/search/tests/notation.rs`.
