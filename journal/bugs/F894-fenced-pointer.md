# F894: a pointer below a scale moves in the fence of a table

- **Found by:** An independent model tester, as a case of [F886](../finds/thirteenth-page-and-search.md). The fix of F747 caused it.
- **Symptom:** The indentation before `^ fill to here` becomes `␣`, so the pointer leaves its mark.
- **Cause:** The line has the shape of a detached row whose first cells are empty.
- **Attempt:** The attempt at F886 covered only fences without a table. Since it was undone, those after a table show the bug too.
  The fix of F747 stays, because that bug
  put a dose below another heading with no symbol to show it.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
