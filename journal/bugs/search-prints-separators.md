# `tpir search` printed U+2028 and U+202E

- **Found by:** An independent model tester, at 338c9c1.
- **Symptom:** A title could add a line to the output, or reverse its digits in a terminal.
- **Cause:** Only control characters were replaced.
- **Fix:** Line and paragraph separators, and direction embeddings, overrides and isolates become spaces, and escapes in
  JSON.
- **Cost:** Use `--json` for the exact key and title.
- **Test:** `search_prints_no_line_separator_or_direction_override` in the cluster tests.
