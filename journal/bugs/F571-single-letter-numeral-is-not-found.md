# F571: the numerals I, V and X needed a label

- **Found by:** An independent model tester.
- **Symptom:** "mps 1" listed MPS II before MPS I.
- **Cause:** Without a word such as "type", a single letter was no number.
- **Fix:** After a name it matches a number without a unit, with the grade `Ambiguous` of F567. It cannot be exact:
  trisomy X is not trisomy 10.
- **Cost:** None in the labelled searches.
- **Test:** `crates/core/search/tests/notation.rs`.
