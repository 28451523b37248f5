# A reverted declaration returned once it had expired

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The revert of a later import, or a restore, gave a plain value the Markdown of a reverted `declare`, and listed nothing.
- **Cause:** For expired edits, only the source of the content was checked, and a declaration changes no content.
- **Fix:** The expired markers of the restored record count too. If a revert that came after the record was replaced may select one, the record stays and is
  listed. An import of a former value also leaves out its reverted declarations.
- **Cost:** A digest has no declaration, so an expired and reverted confirmation also keeps the record.
- **Test:** `a_reverted_declaration_does_not_return_with_its_value_even_after_it_has_expired`.
