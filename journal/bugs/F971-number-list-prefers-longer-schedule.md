# F971: three typed numbers listed a longer schedule first

- **Found by:** An independent model tester.
- **Symptom:** `vaccines 2, 4, 6 months` listed the schedule for premature babies before `Vaccines at 2, 4 and 6 months`.
- **Cause:** The fix of F891 preferred a title with three adjacent numbers of the term, whatever its score.
- **Fix:** That preference is undone.
- **Cost:** [F891](F891-ascending-list-selects-other-schedule.md) is open again. It needs a title with the same numbers in
  another order, which is rarer.
- **Test:** `crates/core/search/tests/notation.rs`.
