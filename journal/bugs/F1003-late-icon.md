# A late icon timed the drawing

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The page's server delayed the icon, and timed Chromium's second request for it.
- **Cause:** That request follows the `load` event on the main thread.
- **Fix:** The icon is a `data:` URL, and the policy allows no other image, which also blocks Firefox's request for `/favicon.ico`.
- **Cost:** About 200 compressed bytes of the document.
- **Test:** "does not follow the drawing of a…" in `web/test/page-traffic.test.ts`.
