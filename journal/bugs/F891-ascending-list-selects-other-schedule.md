# F891: an ascending list matches its numbers in any order

- **Found by:** An independent model tester.
- **Symptom:** `insulin 4/6/8 units` lists `Insulin 8-6-4 units` first, as an exact match. `۲/۴/۶` missed `2/4/6`.
- **Cause:** The fix of F744 split such a list, but only in ASCII digits, and nothing compares the order.
- **Partial fix:** Lists in all digits are split.
- **Failed attempt:** A title with three adjacent numbers of the term in their order came first. That caused the likelier
  [F971](F971-number-list-prefers-longer-schedule.md), and was undone.
- **Fix:** Under the [closed rule for tokens](../search-tokens.md), a list of numbers is one token, or a sequence whose order counts.
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
