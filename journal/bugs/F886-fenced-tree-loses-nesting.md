# F886: a decision tree in a code fence lost its nesting

- **Found by:** An independent model tester. See the [report](../finds/thirteenth-page-and-search.md).
- **Symptom:** After a table, a branch with nine more spaces than its parent was drawn left of that parent.
- **Cause:** The fix of F747 replaced each wide step of indentation in code with one symbol.
- **Fix:** Code with several levels of indentation keeps them. A fence that has no table of its own keeps all its white space if it
  has several levels, or a line that starts with four spaces.
- **Cost:** A row of an earlier table in such code keeps its indentation too, as before the fix of F747. In the fence of a table, a
  single level of wide indentation still becomes a symbol, even below a scale, because it has the shape of a row with empty cells.
- **Test:** `web/test/page-neighbours.test.ts`.
