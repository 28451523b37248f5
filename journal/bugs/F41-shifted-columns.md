# F41: stripped indentation shifts a column

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "Children" stood above the adults' dose.
- **Cause:** The Markdown parser discards leading white space. Restoring it is not enough: tab stops, proportional fonts, wrapping
  and a row that starts with a Latin name also move cells.
- **Fix:** `plain-blocks.ts` takes fenced code and columns out of the text before parsing. Rows with equal numbers of cells become
  a table with one direction. Otherwise each cell keeps its source offset, and the font shrinks to fit. A Markdown table whose
  rows disagree about the leading bar goes the same way. Paragraphs get their indentation back.
- **Cost:** Cells of such tables show Markdown as source. Wide, irregular columns are small on a phone.
- **Test:** `web/test/page-layout.test.ts` has nine table formats, empty cells and both directions, at 800 and 360 pixels.
