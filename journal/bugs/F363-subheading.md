# F363: a subheading ended a table

- **Found by:** An independent model tester.
- **Symptom:** Rows after a heading inside a table lose their empty cells.
- **Cause:** The fix of F264 ended a block at a heading.
- **Fix:** That part is undone.
- **Cost:** Such a heading is shown as a row.
- **Test:** `web/test/page-layout.test.ts`.
