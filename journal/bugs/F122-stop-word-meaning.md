# F122: a stop word decided the meaning

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "adrenaline IM dose" listed the IV dose first, and "migraine with aura" the one without, as exact
  matches.
- **Cause:** Stop words were dropped from the term.
- **Fix:** A stop word in capitals is a designation. A title that negates the term ("without", "can't", "non-") is
  approximate, and follows those that do not.
- **Cost:** The negations are English only.
- **Test:** The tests of F47 and F49.
