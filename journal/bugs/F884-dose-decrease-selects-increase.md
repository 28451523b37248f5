# F884: the decrease of a dose listed its increase first

- **Found by:** An independent model tester.
- **Symptom:** `warfarin -1 mg` listed `Warfarin change: +1 mg` first.
- **Cause:** The fix of F741 erased the minus before a dose.
- **Fix:** That minus contradicts a plus, in terms, titles and terms with synonyms. It still matches a dose without a
  sign.
- **Cost:** Between `-1 mg` and `1 mg` it only breaks a tie, since `paracetamol -500 mg` has the same form.
- **Test:** `crates/core/search/tests/notation.rs`.
