# F888: rows after narrower rows had a dose below another heading

- **Found by:** An independent model tester. See the [report](../finds/thirteenth-page-and-search.md).
- **Symptom:** The later rows of a table became a grid of their own, with the adults' dose below "Children".
- **Cause:** The fix of F748 discarded the table's offsets once its columns were in doubt, so rows with an empty cell fitted nothing.
- **Fix:** Several rows of data that fit those offsets are fields again, with their empty cells. Gap symbols would not show which cell is empty.
- **Cost:** Their letters are new ones, because the rows may belong to either table.
- **Test:** `web/test/page-neighbours.test.ts`.
