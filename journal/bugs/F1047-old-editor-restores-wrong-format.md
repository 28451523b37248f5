# An editor of 0.3.1 restored a value under the wrong format

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Its import of an export, or its `put --as-before`, left the plain `> 39 °C` declared as Markdown.
- **Cause:** Its requests state no format, and look like those of any feed, for which the publisher reads no history.
- **Fix:** Its headers identify it: no `Restores-Declarations`, no `User-Agent`, and an idempotency key of 32 hexadecimal digits. The publisher then looks up
  former values for its imports, and refuses an undo that would have to change only the format.
- **Cost:** Those imports read the history of each changed record that has a declaration. Another program with exactly those headers is treated alike.
- **Test:** `an_editor_without_declarations_restores_the_format_of_a_value_or_is_refused`.
