# F567: minus after unspaced word is dropped

- **Found by:** An independent model tester.
- **Symptom:** A search ignores a minus sign directly after Chinese or Japanese text, so -70 is an exact match for 70.
  Put a space before the sign.
- **Cause:** `can_start_number` takes it for the hyphen between a name and a dose.
- **Fix:** Open. None has been tried, and the cause is from reading.
- **Test:** `reproductions/page/minus_after_unspaced_word_is_dropped.mjs`, which is expected to fail.
