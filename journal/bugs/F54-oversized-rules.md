# F54: rules overflowed the public page

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** Korean rules within the limits ended the leader's session 113 times in 30 s.
- **Cause:** The limit applied to the JSON. The stored form is several times larger, and overflowed after the request
  was accepted.
- **Fix:** Words, scopes and rules have fixed shares of the page (`page_budget.rs`). Rules are validated with the
  largest title for each pin. If rules that an earlier release stored overflow the page, their last synonyms are
  omitted.
- **Cost:** Rules of over 127 KiB as stored are refused. Prefixes that are not ASCII may take 23 KiB.
- **Test:** `largest_vocabulary_scopes_and_rules_fit_in_the_public_page` in `crates/core/search/tests/phrases.rs`, and
  `rules_follow_edits_and_survive_a_relayout` in the cluster tests.
