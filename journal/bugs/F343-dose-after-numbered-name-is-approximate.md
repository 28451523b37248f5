# F343: a dose after a numbered name was a group of thousands

- **Found by:** An independent model tester.
- **Symptom:** "vitamin b6 100" lists another strength before "Vitamin B-6 100 mg".
- **Cause:** The fix of F266 took "6 100" for one number.
- **Fix:** A number that a hyphen attaches to a word starts no groups. A group also matches alone if the term has the same
  number before it.
- **Cost:** "Heparin-2 500" does not match "2500".
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
