# A former value returned under a later value's format

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A release converted the plain `> 39 °C` to Markdown, and its format was repaired afterwards. The revert brought the plain value back as Markdown.
- **Cause:** A declaration that changed no content was kept across every undone edit that had not changed the format itself.
- **Fix:** Such a declaration is kept for the value that it was made for, and for no other. Reverts, restores and imports of a former value share that rule. See
  [declarations.md](../declarations.md).
- **Cost:** A value from before `tpir declare` returns undeclared, and needs that command again.
- **Test:** `a_format_that_was_repaired_after_an_import_does_not_outlast_its_value`, `a_format_stays_with_its_value_and_a_declaration_changes_nothing_else`.
- **Notes:** The model allowed several formats in these cases. It now expects exactly one.
