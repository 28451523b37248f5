# F752: a negative score was exact for the positive one

- **Found by:** An independent model tester.
- **Symptom:** `骨密度T值2.5` listed `骨密度T值-2.5` first, as exact.
- **Cause:** Since F702, a dash after a script without spaces was a doubtful sign only before degrees.
- **Fix:** It is also one before SD, and after the name of a T-score or Z-score. A plus there belongs to the number.
- **Cost:** After any other name, such as that of base excess, the dash remains a hyphen. Nothing in the text tells it from
  that of `白介素-6`, and F702 shows the result of a wider rule.
- **Test:** `crates/core/search/tests/notation.rs`.
