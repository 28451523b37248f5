# F330: a burst of lookups starved a Node.js client

- **Found by:** A lead of a model tester, tried at 64c5d9d.
- **Symptom:** All of 30,000 lookups timed out, and the process took 2.7 GB.
- **Cause:** Only the Rust driver limited concurrent lookups.
- **Fix:** The JavaScript driver has the same limit of 1,024.
- **Cost:** None.
- **Test:** "run 1,024 lookups at once" in `web/test/workers.test.ts`.
