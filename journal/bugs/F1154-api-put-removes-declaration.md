# A put of the edit API undid `tpir declare`

- **Found by:** A model tester of the fixes.
- **Symptom:** A put with a title, keywords and a rank, whose value the record had before `tpir declare`, left the record and its later values undeclared.
- **Cause:** The fix of F1045 caused it. It applied the rule of reverts, that a declaration belongs to one value, to ordinary puts.
- **Fix:** For such a put, a field that the former value did not declare keeps what an import has declared since, as in 0.4.0. Editors of 0.3.1 keep the strict rule.
- **Cost:** A program that puts back an undeclared plain value after `tpir declare --value-format markdown` must state `text`, as in 0.4.0.
- **Test:** `a_put_of_another_program_keeps_a_later_declaration_and_is_not_refused`.
