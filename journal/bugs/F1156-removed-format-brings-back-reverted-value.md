# Dropping the format with the style sheet brought back a reverted value

- **Found by:** A model tester of the fixes.
- **Symptom:** The revert returned the record undeclared, and the same file without both options wrote "5000 mg" again.
- **Cause:** No fix caused it, but that of F1042 was incomplete: it compared only rows that were declared as markup, or inherited that.
- **Fix:** It also compares a row that contains markup, and every text row of a file with undeclared HTML. Links are parsed in a former record's format if the row has none.
- **Cost:** Two reads for each such changed row whose key has a correction or a revert. Files without markup are spared them, which leaves F1159.
- **Test:** `removing_the_format_with_the_other_options_brings_back_no_reverted_value`.
