# F1102: `apply` accepted settings with which the node exits

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** An invalid proxy header, no proxy network, an invalid log filter, two listeners on one port, and a high-water mark inside the data
  directory.
- **Cause:** Only the node's start checked them.
- **Fix:** `apply` calls the node's own checks of the proxy, the log filter and the listeners. It compares the mark's path as written, since only the
  host can resolve links.
- **Cost:** None.
- **Test:** `a_mistake_in_an_operators_file_is_refused_with_its_cause` in `apply.rs`, `a_mistake_in_the_owners_file_is_refused_with_its_cause` in
  `apply.rs`.
