# F892: a detached row with an empty first cell stands below the first heading

- **Found by:** An independent model tester. See the [report](../finds/thirteenth-page-and-search.md).
- **Symptom:** After a tabbed table of two columns, a line of one tab and the adults' dose is drawn below "Children". So it is in 0.3.0.
- **Cause:** One leading tab counts as the indentation of prose.
- **Earlier:** Open. No fix was tried: a symbol for that tab would also change indented prose and lists after such a table.
- **Fix:** The rule is gone, with all other guesses. See [the renderer](../declared-renderer.md), which names the test.
