# F269: "A" and "I" needed an English label

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "haemophilia A treatment" lists haemophilia B first, as an exact match.
- **Cause:** "a" and "i" were stop words unless a listed word preceded them.
- **Fix:** A title with another letter or number after the same word changes the meaning, as in F122. The labels include
  Spanish, French and German ones.
- **Cost:** None.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
