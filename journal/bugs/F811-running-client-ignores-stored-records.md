# F811: a running client ignored the root records of other processes

- **Found by:** A model developer, while fixing F681.
- **Symptom:** One process stored a retirement or the removal of an operator. Another of the same floor, from which the operators withheld that document,
  still accepted the retired key and sent shares to the removed operator.
- **Cause:** The store was read only when the client was created.
- **Fix:** Every lookup, search and pinned group first reads the store, and imports it if it has a new name. Concurrent operations share one read. The session's own
  chain counts as a stored one, so it moves as a restart would, also away from a former root key's document.
- **Limit:** An operation that had started before the record was stored may end under the old document. With a custom `floorStore`, only the result waits
  for the read: see [F841](F841-store-delays-requests.md).
- **Cost:** One directory listing before each operation; the npm package also reads the records. A damaged record, or two rival rotations, now refuses a running client's
  lookups as `floor_storage`.
- **Test:** `root_storage::running_client_applies_a_retirement_or_removal_that_another_has_stored`, `root::running_session_imports_a_stored_rotation_and_never_undoes_its_own`,
  "reads the records that were stored after its start" in `web/test/root.test.ts`, and `reproductions/clients/running_reader_ignores_stored_removal.py`.
  The web test [fails without the fix](../test-review.md#four-tests-without-their-fixes).
