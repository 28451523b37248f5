# F443: thousands in a ratio selected a tenfold strength

- **Found by:** An independent model tester.
- **Symptom:** "adrenaline 1:10000" listed 1:1000, and not 1:10,000.
- **Cause:** A group of thousands had to follow an integer, and "1:10" is none.
- **Fix:** Only the digits after the last colon or slash count. A dilution also has the ambiguous notations of an
  integer. Index revision 4 is unreleased, so it keeps its number.
- **Cost:** "8:30,500 mg" is one number.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
