# F52: blood type A could not be searched

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** `A-` found nothing, and "A negative" only other types.
- **Cause:** "a" is a stop word, and had no posting.
- **Fix:** Revision 4 lists a designation under its text, with and without its sign.
- **Cost:** It needs the relayout after the upgrade.
- **Test:** `stop_word_with_a_meaning_is_found` in `crates/core/search/tests/literal_matches.rs`.
