# F492: another Roman numeral came first

- **Found by:** A model tester's lead.
- **Symptom:** "morquio syndrome 4" listed type I before a longer title with type IV.
- **Cause:** Only digits counted as another number, so the scores decided.
- **Fix:** Roman numerals count too. "IV" without a label stays approximate for 4, as F265 requires.
- **Cost:** None.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
