# F264: a second table took the first one's headings

- **Found by:** An independent model tester.
- **Symptom:** Two tables with a caption between them merge, and a phone labels the adults' dose "Children".
- **Cause:** The first row labelled all rows of its block.
- **Fix:** The first row is a header only if every other row has a number and several cells.
- **Cost:** Tables without numbers have letters as labels on a phone.
- **Test:** `web/test/page-layout.test.ts`, in Chromium and Firefox.
