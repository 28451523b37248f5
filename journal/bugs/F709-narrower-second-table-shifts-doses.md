# F709: narrower second table shifts doses

- **Found by:** An independent model tester.
- **Symptom:** A narrower second table with digits in its headings loses its alignment.
- **Cause:** The fix of F568 drew it as text, since it may also be rows with an empty column.
- **Fix:** It is shown as fields, with letters after those of the first table. That is right in both readings.
- **Test:** `web/test/page-neighbours.test.ts`.
