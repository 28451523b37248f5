# F365: a row of signs was dropped

- **Found by:** An independent model tester.
- **Symptom:** The row "+++ | --- | +++" is not drawn.
- **Cause:** It counted as a border.
- **Fix:** A line with a cell of plus signs is no border.
- **Cost:** None.
- **Test:** `web/test/page-layout.test.ts`.
