# Small faults of navigation

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A to Z letters were 5 to 12 px wide. Back closed sections and lost the focus, and did nothing for several presses after "Clear screen". A failed link had no retry, and one to a deleted guide spoke of a mistyped key.
- **Cause:** A guide is drawn anew on Back, and forgotten guides kept their history entries. Links shared the messages of the key field.
- **Fix:** A paragraph of only short links gives each 44 px. Back restores sections and the focused link by index. "Clear screen" returns to the first entry. Every refusal has "Try again", and links have their own message.
- **Cost:** None.
- **Test:** "restore the open sections and the focus on Back, and repeat a link that has failed" in `web/test/page-controls.test.ts`.
