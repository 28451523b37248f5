# A generator deleted a record that was put while it ran

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** `generate nearby` deleted the titled `nearby/help`, and listed no key.
- **Cause:** Titles were checked in an earlier listing than that of the plan, and the writes had no precondition.
- **Fix:** The plan's own listing is checked, and every write requires that its record is unedited since. A record that is no Markdown, or that a single edit
  last changed, is kept and listed.
- **Cost:** A wrong `--prefix` is refused only after the records are computed.
- **Test:** `a_generator_keeps_a_titled_record_that_is_put_while_it_runs`.
- **Notes:** Untitled Markdown that another import wrote below the prefix cannot be told from a page that release 0.4.0 generated, and is still deleted.
