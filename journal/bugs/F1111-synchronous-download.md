# The synchronous download of the deferred code timed a drawing in Firefox

- **Found by:** A model tester of the fix for F1001 to F1003.
- **Symptom:** A relay that serves the page failed the deferred code, and corrupted the home record's answer while another guide was drawn. The next request for that code waited for the drawing.
- **Cause:** Firefox runs a worker's `XMLHttpRequest` on the main thread.
- **Fix:** Only a lookup that runs alone, before the worker's first result, may lack the deferred code. Later lookups, and replies that arrive after that result, wait for its asynchronous download.
- **Cost:** If the origin fails after a link's guide and before the deferred code has arrived, further guides fail until it returns.
- **Test:** "starts no lookup without the deferred code once a guide may be drawn" in `web/test/page-recovery.test.ts`.
