# F569: a Latin list was split in a right-to-left line

- **Found by:** An independent model tester.
- **Symptom:** Two spaces after a colon, or a slash before a name, put a dose beside the next drug.
- **Cause:** A left-to-right phrase in a right-to-left line ends beside what precedes it. So a split in the wrong
  position puts a dose beside another name (F263, F362, F423), and a missing split puts it beside another label (F561).
  Each fix moved the split, and no position is right for every text.
- **Fix:** The line wraps between a phrase and any neighbouring value, and on both sides of a phrase with several
  numbers. The drawn order is then the stored one wherever the split is, and the list of units only decides whether a
  line wraps. The same rule applies to a right-to-left phrase in a left-to-right line.
- **Cost:** Such lines, titles included, take more height. Copied text is unchanged.
- **Limit:** Digits that only a space or an operator joins (`12 250`, `5 / 10`) remain one value, with the arrow that
  shows their order.
- **Test:** `web/test/page-neighbours.test.ts` generates words, names and numbers in any order, with 20 separators. It
  requires drawn neighbours to be stored neighbours, and does not know where values end.
