# F751: a cell that ends with a dot swapped columns in a right-to-left row

- **Found by:** An independent model tester. See the [report](../finds/eleventh-page-and-search.md).
- **Symptom:** `N.A.`, two spaces and `500 mg` were drawn from left to right, with the dose in the first cell's position.
- **Cause:** The fix of F711 let two spaces after any punctuation continue Latin text.
- **Fix:** Two spaces end it, except after the colon of a label.
- **Cost:** In a right-to-left line, Latin sentences with two spaces between them each get a line.
- **Test:** `web/test/page-neighbours.test.ts`.
