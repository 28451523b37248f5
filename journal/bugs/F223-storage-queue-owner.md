# F223: an idle runtime or a fork blocked the floor file

- **Found by:** An independent model tester, at 26cb810.
- **Symptom:** Every lookup on another runtime, and in 12 of 60 children, was refused as `floor_storage`. Two more children hung.
- **Cause:** All runtimes and processes shared the fair mutex of `StorageQueue`. A child also inherited every lock and permit that another thread
  or task held in the session, the floor, the lookup queue or a connection.
- **Fix:** Each process and runtime has its own queue. A child neither uses nor drops the inherited state of `Client` and `HttpTransport`. It builds new
  state from copies of the floor, the root record and the revoked keys, which it reads without a lock.
- **Limit:** An inherited client is now as safe as a new one. Neither can reset a global lock of the standard library, `parking_lot` or the C libraries, which POSIX
  leaves undefined after a `fork` with threads.
- **Cost:** One blocking thread for each runtime. A child's first lookup is a cold one.
- **Test:** `storage_queue::tests::job_of_an_idle_runtime_blocks_no_other_runtime` and `tests/inherited_client.rs`.
