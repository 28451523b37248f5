# F267: punctuation changed a number

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "5%,50" matches "5%,500", and "(Zoloft)-25 mg" is a negative dose.
- **Cause:** The fix of F47 gave a number any separator or dash that did not follow a letter or digit.
- **Fix:** It must follow a space, an opening bracket or an operator.
- **Cost:** None.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
