# Results appeared below a small screen

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** At 360 x 640 with the clinic section open, a submission seemed to do nothing.
- **Cause:** Nothing scrolled.
- **Fix:** The progress, the message and the first result are scrolled into view if they are below it.
- **Cost:** None.
- **Test:** "show the outcome of a submission on a small screen, and letters that a finger can tap" in `web/test/page-controls.test.ts`.
