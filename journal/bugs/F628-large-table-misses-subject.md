# F628: large table misses subject

- **Found by:** An independent model tester.
- **Symptom:** Above about 800,000 titles, a joined or unfinished term such as `backpain` or `kidney sto` can miss its
  subject. Type the words in full. The results are not marked exhaustive. Release 0.3.0 has it too.
- **Cause:** Three lookups reach only the truncated list of one half or one completion.
- **Failed attempt:** Fetching the pair page of both halves found "back pain" in the script, but lost one tuning and one
  held-out search among 2M records (106 and 172). Nothing was tried for the unfinished word.
- **Fix:** A title of two words is also in the title lists of its joined and its unfinished form; see the [journal](../search-tokens.md#choice-of-lists).
- **Test:** See `covered_by` in `reproductions/bugs.toml`.
