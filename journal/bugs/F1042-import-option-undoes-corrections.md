# A changed import option brought back reverted values

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With a new `--style-sheet` or `--link-prefix`, an unchanged file brought back a reverted "5000 mg", unlisted, and undid a correction.
- **Cause:** The comparison with the history used the hash of the rewritten value, so every row was new.
- **Fix:** The row is also compared with the stored records without what options rewrite. See [import-options.md](../import-options.md).
- **Cost:** Two reads for each changed row with markup and a correction. A new row is kept and listed where the history cannot tell.
- **Test:** `changing_an_option_brings_back_no_reverted_value_and_undoes_no_correction`, `other_options_do_not_make_a_row_new`.
