# After an upgrade with a node down, an edited guide left the searches for its text

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With one operator or one publisher replica down after an upgrade from 0.3.1, a corrected or new guide was not found by its text.
- **Cause:** Only a relayout adds a text to an index of an earlier revision, and it needed all seven operators and every replica.
- **Fix:** Partial. Once an edit has left that index incomplete, the leader rebuilds it without an operator that is down. See
  [deferred-index.md](../deferred-index.md).
- **Cost:** That operator copies the whole table when it returns.
- **Test:** `an_edited_text_is_indexed_after_an_upgrade_although_an_operator_is_down`.
- **Notes:** Open while a replica is down. It may be of 0.3.1 and lead again, and would then leave the postings of deleted records. Keeping the postings that
  the new text still has was rejected for the same reason: which words a text is listed under depends on the revision.
