# F493: a tab in a key was printed as a space

- **Found by:** A model tester's lead.
- **Symptom:** `tpir search` printed a key that another record can have.
- **Cause:** Keys were cleaned like titles.
- **Fix:** Such a character is printed as `\u0009`, as in JSON.
- **Cost:** None.
- **Test:** `search_prints_no_line_separator_or_direction_override` in `crates/cli/tests/cluster/search_rules.rs`.
