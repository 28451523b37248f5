# F265: IV matched 4 mg

- **Found by:** An independent model tester, at 1a90daf.
- **Symptom:** "ondansetron 4 mg" lists "Ondansetron 8 mg IV" first, as an exact match.
- **Cause:** Every "IV" was the number 4.
- **Fix:** A quantity, and "IV" without a label such as "stage", match the other notation only approximately.
- **Cost:** "mucolipidosis 4" is approximate for "Mucolipidosis IV".
- **Test:** The cases in `crates/core/search/tests/literal_matches.rs`.
