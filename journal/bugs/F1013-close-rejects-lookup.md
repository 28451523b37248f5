# `close` rejected a running lookup

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With a function as `clockOffsetMs`, a lookup that had started failed with `the client is closed`.
- **Cause:** The lookup awaited the function, so the close reached the worker first.
- **Fix:** `close` waits for the operations that have not reached the worker. The test also found that a Node.js process exited inside `createClient` if the function returned a non-zero offset and nothing else was pending: that call to the worker did not retain the process.
- **Cost:** None.
- **Test:** "of an operation that waits for its clock offset precedes the close" in `web/test/late-results.test.ts`.
