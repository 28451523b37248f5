# F224: pauses between calls counted as suspensions

- **Found by:** An independent model tester, at 26cb810.
- **Symptom:** With 200 ms between calls of `block_on`, each lookup took 1,024 ms.
- **Cause:** The sampling task of K26 woke in the next call and recorded the pause.
- **Fix:** A sample counts only if its operation is still running.
- **Cost:** None.
- **Test:** `floor_sharing::pauses_between_lookups_do_not_lengthen_the_deadline`.
