# F567: a minus sign after a script without spaces was dropped

- **Found by:** An independent model tester.
- **Symptom:** `疫苗保存-70度` listed `疫苗保存70度` first, as exact.
- **Cause:** A dash was either a sign or nothing, and here it can be a sign or a hyphen (`布洛芬-200mg`).
- **Fix:** A token keeps every adjacent sign. A new grade, `Ambiguous`, is for a match in one of two readings: it
  follows exact matches, precedes other numbers, and sets `is_approximate`. In other scripts, where the dash is probably
  punctuation, a title that has it as a sign comes first.
- **Cost:** `布洛芬200mg` is approximate for `布洛芬-200mg`. Keywords need index revision 5, and so one automatic relayout.
- **Test:** `crates/core/search/tests/notation.rs`.
