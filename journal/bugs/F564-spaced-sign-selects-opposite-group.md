# F564: spaced sign selects opposite group

- **Found by:** An independent model tester.
- **Symptom:** `B -ve` and `A - donor` list the opposite blood group first.
- **Cause:** A detached `-ve` was no sign, and `A` was a stop word.
- **Fix:** Both now count.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
