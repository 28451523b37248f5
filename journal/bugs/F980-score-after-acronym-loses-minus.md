# F980: a score after an acronym loses its minus

The bug is open. No fix was tried.

- **Found by:** An independent model tester.
- **Symptom:** `BMIz值-2` lists `BMIz值2` first.
- **Cause:** Since the fix of F890, no Latin letter may precede the `T` or `Z` of a score.
- **Why that fix stays:** F890 was worse: names such as `Ct值` and `ALT值` are more common.
- **Test:** `reproductions/page/score_after_acronym_loses_minus.mjs`, an expected failure.
