# F344: a quoted number lost its dot or sign

- **Found by:** An independent model tester.
- **Symptom:** After a quotation mark, ".5 mg" is an exact match for 5 mg, and "-20" for 20.
- **Cause:** The fix of F267 knew only two opening quotation marks.
- **Fix:** Quotation marks are skipped, and the character before them decides.
- **Cost:** None.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
