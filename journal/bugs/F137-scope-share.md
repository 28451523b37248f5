# F137: a scope led by 11 hits

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** With long titles of the owner, a prefixed credential's records led by 11 hits, not 5.
- **Cause:** The order of the hits used the shares in bytes that lists use.
- **Fix:** The hits count entries.
- **Cost:** None.
- **Test:** `scope_leads_by_five_hits_whatever_the_lengths_of_the_titles` in
  `crates/core/search/tests/literal_matches.rs`.
