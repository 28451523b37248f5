# F842: a parent that exits after a `fork` leaves the floor locked

The bug is open.

- **Found by:** A model tester.
- **Symptom:** After about one daemonization in 50, with a lookup running on another thread, every client of the floor is refused as `floor_storage` until the daemon exits.
- **Cause:** A child inherits a `flock`, and a parent that has exited cannot unlock it as the fix of F81 does.
- **Failed attempt:** Processes took a POSIX record lock, which no child inherits, and threads a `flock` of a file named by the process id, both in a new directory.
  That caused the likelier [F936](F936-root-lookup-blocks-floor-owner.md), and was undone.
- **Rejected, by reading:** A record lock of the existing `.lock` file needs a shared `flock` of it too, to exclude release 0.3.0. On macOS and over NFS, the two kinds conflict.
  It also does not exclude a second copy of the library in one process, so the floor could decrease.
- **Built, not adopted:** [A patch](../../experiments/floor-lock/close-in-child.patch) closes the descriptor in a `pthread_atfork` handler. Its test fails without the handler and passes with it.
  It needs two unsafe calls in the native client, which forbids unsafe code. It has not run with Python or on macOS.
- **Test:** `reproductions/clients/exited_parent_keeps_floor_locked.py`, an expected failure.
