# F565: arabic comma selects other dose

- **Found by:** An independent model tester.
- **Symptom:** A search takes a decimal with an Arabic comma for two numbers.
- **Cause:** That comma was no separator of a number.
- **Fix:** It is read like the ASCII comma.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
