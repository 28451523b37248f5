# F703: pin requires hyphen after unspaced word

- **Found by:** An independent model tester.
- **Symptom:** A pin such as `铯-137中毒` matches only if its hyphen is typed.
- **Cause:** That of F702.
- **Fix:** That of F702.
- **Test:** `crates/core/search/tests/notation.rs`.
