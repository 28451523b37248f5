# F342: an attached unit selected another dose

- **Found by:** An independent model tester.
- **Symptom:** "3.125mg" does not match "3,125 mg", and another dose comes first.
- **Cause:** The fix of F266 took the unit for a part of the last group.
- **Fix:** That of F341.
- **Cost:** That of F341.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
