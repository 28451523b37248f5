# F842: a parent that exited after a `fork` left the floor locked

- **Found by:** A model tester.
- **Symptom:** After about one daemonization in 50, every client of the floor was refused as `floor_storage` until the daemon exited.
- **Cause:** A child inherits a `flock`, and a parent that has exited cannot unlock it as the fix of F81 does.
- **Fix:** Processes exclude each other with a POSIX record lock, which no child inherits. That lock does not exclude threads, so each process also takes a `flock` of a file named by its
  id; a static mutex would miss a second copy of the library. The old file's `flock` is now shared, which still excludes release 0.3.0.
- **Not chosen:** Closing the descriptor in a `pthread_atfork` handler needs unsafe code in the client.
- **Limit:** While such a daemon lives, it still blocks programs of 0.3.0, and a process that is given its parent's id. An application that itself opens and closes
  `<floor_file>.locks/writer` releases the record lock.
- **Cost:** The directory `<floor_file>.locks`, and two more locks and one listing for each new version.
- **Test:** `crates/client/client/tests/floor_lock.rs`, and `reproductions/clients/exited_parent_keeps_floor_locked.py`.
