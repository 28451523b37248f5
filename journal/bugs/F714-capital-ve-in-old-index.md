# F714: a new client missed "-VE" in an older index

- **Found by:** An independent model tester.
- **Symptom:** "RH-VE bleeding" missed its pin, and "A-VE" found nothing.
- **Cause:** Since F625, a client reads one word where older indexes and rules have two.
- **Fix:** Pins are also matched with the old words, and "A-VE" also fetches the list of "ve" from an older index.
- **Test:** `crates/core/search/tests/upgrade.rs`.
  That test [fails without the fix](../test-review.md#four-tests-without-their-fixes).
