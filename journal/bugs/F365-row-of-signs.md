# F365: a row of signs was dropped

- **Found by:** An independent model tester.
- **Symptom:** The row "+++ | --- | +++" is not drawn.
- **Cause:** It counted as a border.
- **Fix:** A line with a cell of signs, such as `+++` or `+-`, is no border. One of only dashes and bars can still be
  the delimiter row of a Markdown table.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`.
