# F977: F888 remains if a long name shifts one later row (open)

- **Found by:** An independent model tester. See the [report](../finds/fourteenth-page-and-search.md).
- **Symptom:** The later rows become a grid of their own, with the adults' dose nearest to "Children".
- **Cause:** `splitAmbiguousRows` needs the offsets of the table.
- **Fix:** None was tried. Gap symbols for all rows of data after a table in doubt would also change separate tables.
- **Test:** `reproductions/page/unaligned_rows_after_narrower_rows_shift_doses.mjs`, as an expected failure.
