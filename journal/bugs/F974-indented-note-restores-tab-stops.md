# F974: an indented line in a fence put a dose below another heading

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-page-and-search.md).
- **Symptom:** A fenced row after a table lost its gap symbols, and the adults' dose stood below "Children".
- **Cause:** The fix of F886 took a whole fence for a diagram if it had an indented line.
- **Fix:** That fix is undone. The suggested decision for each line would be a new heuristic, not a narrower one, and the earlier
  heuristics here each caused a bug.
- **Cost:** F886 is open again, and F894 also affects a fence after a table. The tester judged F886 about as bad, not worse,
  and it leaves a symbol where it removes white space. The three test cases of the undone fix are removed.
- **Test:** `web/test/page-neighbours.test.ts`.
