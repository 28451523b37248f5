# F45: a phone link dials the opening hours

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** "116 117 (0-24)" dialled 116117024.
- **Cause:** The pattern allowed any one or two separators between digits.
- **Fix:** A number has single separators, and brackets only around an area code. It is not linked if it has too many digits, ends
  like opening hours, or is followed by more digits.
- **Cost:** Some true numbers have no link, such as national ones of 12 digits, and those before a word other than
  "to", "for" or "if".
- **Test:** `web/test/page-actions.test.ts`.
