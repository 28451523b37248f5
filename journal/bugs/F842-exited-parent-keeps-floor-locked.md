# F842: a parent that exits after a `fork` left the floor locked

- **Found by:** A model tester.
- **Symptom:** After about one daemonization in 50, with a lookup running on another thread, every client of the floor is refused as `floor_storage` until the daemon exits.
- **Cause:** A child inherits a `flock`, and a parent that has exited cannot unlock it as the fix of F81 does.
- **Failed attempt:** Processes took a POSIX record lock, which no child inherits, and threads a `flock` of a file named by the process id, both in a new directory.
  That caused the likelier [F936](F936-root-lookup-blocks-floor-owner.md), and was undone.
- **Rejected, by reading:** A record lock of the existing `.lock` file needs a shared `flock` of it too, to exclude release 0.3.0. On macOS and over NFS, the two kinds conflict.
  It also does not exclude a second copy of the library in one process, so the floor could decrease.
- **Fix:** A `pthread_atfork` handler closes the descriptor in the child (`native/file_lock.rs`). It is the only option that leaves the files and their locks as they are.
- **Cost:** Two unsafe calls in the native client, which had none. The WebAssembly build still forbids them.
- **Limit:** It has not run on macOS. A child of `vfork` or a raw `clone` runs no handler, and keeps the lock until its `exec`.
- **Test:** `fork::daemon_does_not_keep_the_floor_locked_after_its_parent_has_exited`.
