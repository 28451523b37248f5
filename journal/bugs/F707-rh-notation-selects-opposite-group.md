# F707: rh notation selects opposite group

- **Found by:** An independent model tester.
- **Symptom:** `O Rh negative` lists O+ before O-.
- **Cause:** Only the word Rh had the sign.
- **Fix:** A blood group takes the sign of the Rh factor after it.
- **Test:** `crates/core/search/tests/notation.rs`.
