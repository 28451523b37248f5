# F705: synonym drops stray decimal separator

- **Found by:** An independent model tester.
- **Symptom:** With a synonym, `2 .5 mg` lists 0.5 mg first.
- **Cause:** The term was rebuilt from its tokens, without their separators.
- **Fix:** A number with a second reading keeps its source text.
- **Test:** `crates/core/search/tests/notation.rs`.
