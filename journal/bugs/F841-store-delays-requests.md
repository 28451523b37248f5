# F841: the application's work after a call delayed that call's requests

- **Found by:** A model tester. The fix of F811 caused it for lookups. Searches had it in release 0.3.0.
- **Symptom:** With a custom `floorStore`, 10 ms of work on a found record moved the next request by 10 ms, although the application had already called `get`. Work in
  libuv's thread pool did the same with Node.js's default store.
- **Cause:** Each operation waited for a read of the store, on the application's thread or in that pool. A search also read the floor there, and a new client its whole state.
- **Fix:** No request waits for either. Node.js's default store reads synchronously in a third worker; in the network worker, a hung disk would suspend every timeout.
  A custom store's records are read beside the operation, and only the result waits for them. A search does not first read a custom store's floor. `createClient` waits up to 2 s for the first read.
- **Cost:** This undoes a part of F811's fix for custom stores: each operation that starts before the read ends may send shares to an operator whose removal only another client has stored. Its result still follows
  the stored document. Both cannot hold, since an asynchronous store answers only when the application's thread is free. A search is repeated if another client of a custom store has a higher floor.
  Node.js runs one more thread if it has a `floor_file`.
- **Limit:** An operation that another client's higher floor overtakes is repeated only after the store has answered. Node.js resolves host names in the thread pool.
- **Test:** The four "starts while" tests in `web/test/timing.test.ts`, which fail without the fix, and `reproductions/clients/custom_store_delays_requests.py`.
