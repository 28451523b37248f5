# F976: F887 remains for other second items

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-page-and-search.md).
- **Symptom:** `1 amp. Adrenaline, 500 ml saline` after a Hebrew word wraps after the first dose.
- **Cause:** The fix of F887 needs a dot or a capitalised name after the second dose, and no slash in its unit.
- **Earlier:** None was tried. It needs a wider rule, and the last widening caused F975.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
