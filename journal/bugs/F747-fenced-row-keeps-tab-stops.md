# F747: a detached row in a code fence stood below another heading

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** The fence's table was drawn as a grid, and a later row kept its tab stops, with the adults' dose below "Children".
- **Cause:** The fix of F568 replaced wide gaps with symbols everywhere but in code.
- **Fix:** After a table, code has the same symbols. Nesting and diagrams stay: see F886.
- **Cost:** In the fence of a table, a single centred line of a code block starts with `␣` in place of its indentation.
- **Test:** `web/test/page-neighbours.test.ts`.
