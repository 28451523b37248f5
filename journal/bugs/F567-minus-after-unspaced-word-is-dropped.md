# F567: a minus sign after a script without spaces was dropped

- **Found by:** An independent model tester.
- **Symptom:** `疫苗保存-70度` listed `疫苗保存70度` first, as exact.
- **Cause:** A dash was either a sign or nothing, and here it can be a sign or a hyphen (`布洛芬-200mg`).
- **Fix:** Before degrees, such a dash is a doubtful sign. A new grade, `Ambiguous`, is for a match in one of two
  readings: it follows exact matches, precedes other numbers, and sets `is_approximate`. Any other typed dash that may
  be a sign prefers the titles that have it. F701, F702 and F708 show why the rule is not wider.
- **Cost:** Keywords need index revision 5, and so one automatic relayout.
- **Test:** `crates/core/search/tests/notation.rs`.
