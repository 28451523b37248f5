# F571: single letter numeral is not found

- **Found by:** An independent model tester.
- **Symptom:** The numerals I, V and X match digits only after a word such as `type`, so `mps 1` lists MPS II before MPS
  I.
- **Cause:** A single letter is a numeral only after one of `LABEL_WORDS`.
- **Fix:** Open. None has been tried, and the cause is from reading.
- **Test:** `reproductions/page/single_letter_numeral_is_not_found.mjs`, which is expected to fail.
