# F345: 5'10 matched 5'1

- **Found by:** An independent model tester.
- **Symptom:** The height 5'10 is an exact match for 5'1.
- **Cause:** The fix of F268 read it as a decimal, which loses its trailing zero.
- **Fix:** `'10` after a digit from 1 to 7 keeps its zero. No other count of inches collides. A prime counts as an apostrophe.
- **Cost:** The Spanish `2'10` does not match `2,1`.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
