# A search waited for its code without a timeout

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With the origin paused during the deferred downloads, two searches had no outcome after 70 s each.
- **Cause:** The downloads had no timeout, and preceded the operation's own.
- **Fix:** Every download of code ends after 30 s without a byte or 120 s in all, and the synchronous one after 30 s. The operation is refused as `unavailable`, and the next one downloads again. A main script that is 60 s late is reported.
- **Cost:** On a link on which a reply waits over 30 s behind the others, the reader must try again.
- **Test:** "ends a search whose code does not arrive, and repeats it on request" in `web/test/page-recovery.test.ts`.
