# F977: F888 remains if a long name shifts one later row

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-page-and-search.md).
- **Symptom:** The later rows become a grid of their own, with the adults' dose nearest to "Children".
- **Cause:** `splitAmbiguousRows` needs the offsets of the table.
- **Earlier:** None was tried. Gap symbols for all rows of data after a table in doubt would also change separate tables.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
