# F364: a note took a column's heading

- **Found by:** An independent model tester.
- **Symptom:** A phone labels a note after a table "Children".
- **Cause:** Any row with a number counted as data.
- **Fix:** No row is a header if a column mixes words and numbers.
- **Cost:** More tables have letters as labels on a phone.
- **Test:** `web/test/page-layout.test.ts`.
