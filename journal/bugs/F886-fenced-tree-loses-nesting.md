# F886: a decision tree in a code fence lost its nesting

- **Found by:** An independent model tester. See the [report](../finds/thirteenth-page-and-search.md).
- **Symptom:** After a table, a branch with nine more spaces than its parent was drawn left of that parent.
- **Cause:** The fix of F747 replaced each wide step of indentation in code with one symbol.
- **Attempt:** Commit 86427ca kept the white space of an indented fence, and several levels of indentation in any code. That caused
  F974 and was undone. The tester judged the two bugs about as bad, and F974 shows a wrong dose with no symbol to reveal it.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
