# F421: a row after a spaced subheading left its table

- **Found by:** An independent model tester.
- **Symptom:** After a blank line and a subheading, the dose for adults stood below "Children".
- **Cause:** A single row was a paragraph with tab stops.
- **Fix:** A row with a number joins the previous rows across one line of text. Any other single row after a table shows
  its tabs as `⇥`.
- **Cost:** A second table whose first row has a number joins the first one, with its heading as a row.
- **Test:** `web/test/page-layout.test.ts`.
