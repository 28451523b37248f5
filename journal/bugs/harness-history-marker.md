# The fault harness reported its own edits as wrong answers

- **Found by:** The fault campaign, in schedules that begin with a migration, such as seeds 103, 104 and 107.
- **Symptom:** Up to 601 wrong answers, all for the key `history-marker`.
- **Cause:** The harness wrote that key after the migration, so the load read it. It wrote it again after each loss of history, without recording the edit.
- **Fix:** Each marker has a new key. A model that did not write the change replayed the three histories, matched every unexpected value with
  an edit of the harness, and found the test as strict as before.
- **Test:** Those seeds.
