# F276: detached rows got columns of their own

- **Found by:** An independent model tester.
- **Symptom:** Rows after a blank line, and a last row that starts with a dash, are drawn under other headings.
- **Cause:** Both were left out of their block.
- **Fix:** Rows join across blank lines, and a neighbouring list item with a gap is a row.
- **Cost:** Two tables with only a blank line between them are one, with letters as labels on a phone.
- **Test:** `web/test/page-layout.test.ts`.
