# F708: hebrew prefix selects negative number

- **Found by:** An independent model tester.
- **Symptom:** The hyphen after a Hebrew prefix selects a negative number.
- **Cause:** That of F701, before a number.
- **Fix:** A hyphen that joins two words of a script with spaces is no sign.
- **Test:** `crates/core/search/tests/notation.rs`.
