# F568: a detached row stood below another heading

- **Found by:** An independent model tester.
- **Symptom:** After a subheading, a blank line or a Markdown table, the adults' dose of a further row was below
  "Children".
- **Cause:** Each block has its own widths, so white space outside a table puts a cell at an arbitrary position.
- **Fix:** After a table, white space positions nothing. Rows of data that fit its columns are fields with column
  letters, at any width. In other text, a wide gap is drawn as a symbol.
- **Cost:** A second table with equally many columns, whose headings have digits, is shown as fields on a wide screen
  too.
- **Test:** `web/test/page-neighbours.test.ts` combines four formats of the table, three of the row and three
  interruptions.
