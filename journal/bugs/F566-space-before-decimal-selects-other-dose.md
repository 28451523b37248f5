# F566: space before decimal selects other dose

- **Found by:** An independent model tester.
- **Symptom:** `warfarin 2 .5 mg` lists 0.5 mg first.
- **Cause:** `.5` became 0.5 before the rule of F491 saw its separator.
- **Fix:** That rule also reads a leading separator.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
