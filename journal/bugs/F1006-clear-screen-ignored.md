# "Clear screen" ignored taps

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A tap did nothing for 0.6 s after a view changed, and until the main script had loaded.
- **Cause:** The guard against double taps covered the whole body, and only the main script had a listener. A modal dialog also made the button inert.
- **Fix:** The button is exempt from the guard. The inline script clears the fields, a queued submission and a link's fragment, and passes a tap on the button through a dialog's backdrop.
- **Cost:** The second tap of a double tap can clear the screen.
- **Test:** "clear the screen while the pointer is blocked, and behind a dialog" in `web/test/page-controls.test.ts`.
