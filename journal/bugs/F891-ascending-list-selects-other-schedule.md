# F891: an ascending list matched its numbers in any order

- **Found by:** An independent model tester.
- **Symptom:** `insulin 4/6/8 units` listed `Insulin 8-6-4 units` first, and `۲/۴/۶` missed `2/4/6`.
- **Cause:** The fix of F744 split such a list, but only in ASCII digits, and nothing compared the order.
- **Fix:** Lists in all digits are split. A title with three adjacent numbers of the term in their order precedes one
  that has no further word of the term.
- **Cost:** A title with another order is still listed, and is not flagged as approximate.
- **Test:** `crates/core/search/tests/notation.rs`.
