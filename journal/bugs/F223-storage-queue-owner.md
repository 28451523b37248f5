# F223: an idle runtime or a fork blocked the floor file

- **Found by:** An independent model tester, at 26cb810.
- **Symptom:** Every lookup on another runtime, and in 12 of 60 children, was refused as `floor_storage`. Two more children hung.
- **Cause:** All runtimes and processes shared the fair mutex of `StorageQueue`.
- **Fix:** Each process and runtime has its own. The hangs remain open: a child also inherits any lock that another thread held in
  the session, in tokio or in h2, and the client cannot reset the last two. The child would need a new transport, which the
  application may have supplied.
- **Cost:** One blocking thread for each runtime.
- **Test:** `storage_queue::tests::job_of_an_idle_runtime_blocks_no_other_runtime`.
