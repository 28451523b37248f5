# F746: `A-` listed `A(II) Rh+` first

- **Found by:** An independent model tester.
- **Symptom:** The opposite Rh factor came first for the Russian notation.
- **Cause:** A group took the sign of Rh only directly before it.
- **Fix:** The reader skips a numeral from I to IV, also after a Cyrillic letter.
- **Cost:** The index has no posting for the `A` of such a title, so the term needs another of its words, such as `Rh`.
- **Test:** `crates/core/search/tests/notation.rs`.
