# F270: a code without its dot found nothing

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "E119" does not find "E11.9".
- **Cause:** The fix of F47 stopped joining digits.
- **Fix:** A letter and two digits start a code, which is indexed and matched without its dots too.
- **Cost:** None.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
