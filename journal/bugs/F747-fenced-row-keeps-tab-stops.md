# F747: a detached row in a code fence stood below another heading

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** The fence's table was drawn as a grid, and a later row kept its tab stops, with the adults' dose below "Children".
- **Cause:** The fix of F568 replaced wide gaps with symbols everywhere but in code.
- **Fix:** After a table, code has the same symbols. Indentation that grows in small steps stays.
- **Cost:** After a table, a wide step of indentation in code becomes `␣`: see F886 and F894.
- **Test:** `web/test/page-neighbours.test.ts`.
