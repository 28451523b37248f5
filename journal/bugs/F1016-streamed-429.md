# Status 429 for a streamed upload was ignored

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The page sent the whole query 0.4 to 0.8 s after a reply with `Retry-After: 8`.
- **Cause:** Any reply before the end of the body counted as a broken stream.
- **Fix:** That reply is the query's reply, unless its delay has elapsed.
- **Cost:** The delay counts from the completion of the query, which is later than the reply.
- **Test:** "obeys status 429 for a query whose upload has not ended" in `web/test/page-recovery.test.ts`.
