# F268: 2'5 mg matched 25 mg

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** The Spanish "2'5 mg" is an exact match for 25 mg.
- **Cause:** Apostrophes were dropped from every word.
- **Fix:** Between digits an apostrophe is read as a comma.
- **Cost:** The height `5'10` is read as 5.1.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
