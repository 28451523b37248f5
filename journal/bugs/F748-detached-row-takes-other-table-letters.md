# F748: a detached row got another table's letters

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** A row of a narrower second table was split by the first table's headings, which put the adults' limit in the children's column.
- **Cause:** The first table stayed the reference after rows with columns of their own. The same held for an equally wide second
  table, and for two tables with only a blank line between them. Equal numbers of cells also gave
  `Adults, daily limit:`, a tab and a dose the second column of any table with two.
- **Fix:** Letters need certainty. Only the latest rows with columns of their own can give them, and not if those columns are in doubt, or
  if the rows may continue a wider table. A label and a value get no column from a tab.
- **Failed attempt:** Giving the row the narrower table's letters mislabelled a later row of the first table.
- **Cost:** More rows show `␣` or `⇥` in place of letters, and `␣` does not tell which cell is empty. A tabbed table that ends with a
  line such as `Total:` and one value is shown as source.
- **Test:** `web/test/page-neighbours.test.ts` and `page-layout.test.ts`.
