# F341: dotted thousands selected another dose

- **Found by:** An independent model tester.
- **Symptom:** "2 500 IE" does not match "2.500 IE", and another dose comes first.
- **Cause:** The fix of F266 compared a dotted number with single tokens, and groups after spaces are several.
- **Fix:** `digit_groups.rs` compares whole runs of groups, with their signs and units. A title with only some of the groups has
  another number.
- **Cost:** A match between a dot and another separator is flagged approximate, because the dot can be a decimal separator.
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
