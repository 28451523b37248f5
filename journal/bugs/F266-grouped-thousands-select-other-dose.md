# F266: grouped thousands selected another dose

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "3500" does not match "3 500", nor "1000" "1.000", and another dose comes first.
- **Cause:** The fix of F47 joined only groups after a comma, a non-breaking space, or a space and a zero.
- **Fix:** Three digits after a space match both alone and joined. ".000" is a group. Other groups after a dot are a
  close approximate match.
- **Cost:** "omega 500 mg" is approximate for "Omega 3 500 mg".
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
