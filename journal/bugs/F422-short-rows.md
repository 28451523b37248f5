# F422: a note or a narrower table joined a table

- **Found by:** An independent model tester.
- **Symptom:** "Maximum a day:", a tab and "4000 mg" stood below "Children".
- **Cause:** Rows with fewer cells were padded at their end, which is a guess.
- **Fix:** Lines with tabs are a table only if all have the same number of cells, and none of them alone may be a list
  item. Otherwise the page shows their source with `⇥`, all lines in one direction.
- **Cost:** A table whose trailing tabs were trimmed is shown as source.
- **Test:** `web/test/page-layout.test.ts`. Its ragged tables, and a last row that starts with a dash, now must equal
  their source.
