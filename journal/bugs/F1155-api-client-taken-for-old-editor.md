# A client of the edit API was taken for tpir 0.3.1

- **Found by:** A model tester of the fixes.
- **Symptom:** After `tpir declare`, Python's `http.client` with `uuid4().hex` as its idempotency key got 400 for an unchanged record.
- **Cause:** The fix of F1047 caused it. It identified that editor by two absent headers and the form of the key.
- **Fix:** A request with any header that tpir 0.3.1 does not send, such as the `Host` of HTTP/1.1, is from another program.
- **Cost:** An HTTP/2 client with exactly the same headers is still treated alike. The description of the API now says so.
- **Test:** `a_put_of_another_program_keeps_a_later_declaration_and_is_not_refused`.
