# F572: dilution notation selects other strength

- **Found by:** An independent model tester.
- **Symptom:** `1/10000` and `1 in 10000` do not match the title `1:10,000`, and can list 1:1000 first.
- **Cause:** Each separator of a ratio gives another token.
- **Fix:** A slash and a colon are equal in a dilution of 1:100 or more. `1 in 10000` matches it approximately.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
