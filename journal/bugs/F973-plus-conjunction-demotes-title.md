# F973: a plus that means "and" demotes the fitting title

The bug is open. No fix was tried.

- **Found by:** An independent model tester.
- **Symptom:** `warfarin + aspirin` lists another guide before `Warfarin- aspirin interaction`.
- **Cause:** Since the fix of F881, a spaced plus contradicts any negative sign of the word in a title, even a
  trailing dash.
- **Why that fix stays:** F881 was worse: it listed the guide for the opposite status first.
- **Test:** `reproductions/page/plus_conjunction_demotes_title.mjs`, an expected failure.
