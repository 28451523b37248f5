# F891: an ascending list matches its numbers in any order

The bug is open, except for lists in other digits.

- **Found by:** An independent model tester.
- **Symptom:** `insulin 4/6/8 units` lists `Insulin 8-6-4 units` first, as an exact match. `۲/۴/۶` missed `2/4/6`.
- **Cause:** The fix of F744 split such a list, but only in ASCII digits, and nothing compares the order.
- **Partial fix:** Lists in all digits are split.
- **Failed attempt:** A title with three adjacent numbers of the term in their order came first. That caused the likelier
  [F971](F971-number-list-prefers-longer-schedule.md), and was undone.
- **Left to try:** Demote only a title with the numbers in another order, ignoring the words between them.
- **Test:** `reproductions/page/ascending_list_selects_other_schedule.mjs`, an expected failure. For the digits,
  `crates/core/search/tests/notation.rs`.
