# F444: a straight quotation mark dropped a sign

- **Found by:** An independent model tester.
- **Symptom:** `储存"-20"` was an exact match for 20.
- **Cause:** After a script without spaces, only curly marks opened a quotation.
- **Fix:** A straight mark opens after an even number of its kind. The other opening marks and brackets count too.
- **Cost:** None.
- **Test:** `crates/core/search/tests/literal_matches.rs`.
