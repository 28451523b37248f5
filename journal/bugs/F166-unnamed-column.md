# F166: a dose moves to another heading beside a column without one

- **Found by:** An independent model tester, at 4db370b.
- **Symptom:** An evening dose stood under "Morning".
- **Cause:** Equal numbers of nonempty cells counted as proof of their columns, although a run of white space hides empty cells.
- **Fix:** `cells.ts` takes a column only from delimiters, or from the one heading that a cell overlaps. Repeated tabs are read both
  as empty cells and as alignment, and give a table only if exactly one result fits the headings. All else is shown as source.
- **Cost:** Columns that were aligned by hand in a proportional font are shown as source.
- **Test:** `web/test/page-layout.test.ts`, with the guides of `generated-contexts.ts`, in Chromium and Firefox.
