# Finds in the publisher group, the history and the mirrors, at 26cb810

The scripts are in `reproductions/storage/`.

## F201. Five seconds of read errors make every replica delete its undamaged history
- Kind: loss of acknowledged history. A regression from the fixes of F34 and F105. Promises: E18 (only the loss of every publisher disk loses the history), E20.
- Steps: import a bad release, and make 50 more edits. For 5 s, every `pread` in the replicas' data directories fails with EIO (a preloaded library), as in an outage of a shared storage backend. No byte changes. Restart a replica 3 s after it exits, as the systemd unit does.
- Got: all three replicas log `discarding a corrupt history` and are ready afterwards. `tpir revert bad` exits with 2: "the history has no import with the id bad". Only what the Raft logs still hold returns. The table is intact.
- Repeats: 2 of 2, and 2 of 2 with a delay of 1 s. A replica that restarts only after the outage keeps its file. Control (one replica unaffected): the revert works. Release 0.3.0 deletes nothing, and the revert works.
- Limit: the fault must reach every replica that has the history, and `unlink` and `fsync` must still work. The fault was not injected at a block device.
- Cause: `CheckedFile::read` takes one EIO for damage. The scrub meets it within 100 ms and ends the process, and at the restart `History::open` deletes the file, without knowing that any other copy exists. `LogFile::open` does the same. A damaged table, in contrast, is deleted only after its replacement has arrived.
- Fix: rename the file instead, try it again at later starts or as a source of batches, and delete it only once the history has no gap.
- Script: `transient_read_errors_delete_history.py` (cc; 30 s).

## F202. One replica with another table's `raft.redb` replaces the healthy replicas' logs, and edits stop for good
- Kind: permanent hang of all edits. Promises: R13 ("Another table: it exits and keeps the data"), R4, R6. The counterpart of F21 for the Raft log.
- Steps: restore one follower from the previous deployment's backup, whose version is higher, as it usually is after a rebuild from an export. It exits with "the data belongs to table …", and then with "history.redb belongs to another table; move it out of the data directory and start the replica again". Move each out, and start it.
- Got: no edit is acknowledged any more, also after a restart of the leader, and after that follower's disk is emptied and all replicas restart. `tpir table recover` prints "no leader is waiting for mirrors".
- Repeats: 2 of 2. Control (`raft.redb` is removed too): every edit is acknowledged. Not run on release 0.3.0.
- Cause: the fix of F20. Neither the log's `Header` nor `LogSummary` names the table, and the higher version always wins. The healthy replicas durably install the foreign checkpoint, and each leader waits in `catch_up_with_commit` for a version that never existed. That wait precedes the comparison, so the override cannot end it.
- Fix: store the table id in the header and refuse another. A log of 0.3.0 has it in its entries' manifests.
- Script: `raft_log_of_another_table.py` (130 s).

## F203. A distant replica that restarts under steady edits keeps copying versions, and its `/readyz` flaps
- Kind: readiness; nothing is lost. Promises: O19, R6.
- Steps: give one replica a round trip of 150 ms to the others. Under 18 evenly spaced edits a second, stop it for 30 s. Sample `/readyz` from 15 to 45 s after its start.
- Got: 45, 73 and 80 of 100 samples succeed. At 8.3 edits a second, 89 and 93. Control (same link and load, restart before the edits): 100 of 100, three times. Release 0.3.0: 1 of 100.
- Cause, by reading: `SourceClient::pull` returns only after a reply without a version, and `catch_up_until` holds `download_lock` meanwhile without checking `is_sufficient`. The state machine waits for that lock, so the history trails the table. After 64 entries the replica would also refuse appends. Since the fix of F20, every restart under edits takes this path.
- Fix: end both the pull and the wait for the lock once the store's position is sufficient.
- Script: `restarted_replica_never_catches_up.py` (85 s).

## What held
Five runs of an extended `random_faults.py`, on tmpfs and without liars: 714 faults, 18,242 edit requests, 26,121 lookups, 4,830 searches, 1,968 history reads and 802 rounds of imports, corrections and reverts. No violation came from the product. One round of the first run failed because the script had omitted `--max-delete-percent`.

| Run | Further faults | Further checks |
|---|---|---|
| Three replicas; five replicas | Empty disks, own and other replicas' backups, single lost files and marks on a minority or majority; every `raft.redb` deleted; wrong replica indices; rapid restarts | The history has no gap; exports match after each import, correction and revert |
| Upgrade from 0.3.0 | Kills, pauses and partitions while releases are mixed | The same, without repeated imports |
| Loss of all replicas' files | Any mix of the above on every replica | The history is exact outside its listed gaps; no import undoes a correction |
| `history.max_bytes` of 6 MB | Lost and restored disks during expiry and archive shrinking | The same |

- Three mirrors with 1 Mbit/s from the publishers: 24 requests of 4 MB each took at most 8.1 s.
- A 28 MB snapshot under 8.3 edits a second was not ended by the fix of F33, at 3 Mbit/s for a mirror or 2 Mbit/s for a replica.
- Restored replicas that adopt a snapshot at 6 Mbit/s did not hand the leadership over. They took 105 s and 77 MB for 28 MB.

## Leads, from reading only
- `is_view_too_old` counts every written page, and allows only R on a disk of the documented size. A production snapshot may never finish there on a slow link, or during imports.
- `wait_until_idle` can keep a mirror from its peers for 8 + 32 + 128 s, if its route to the publishers is slow but head requests still pass.
- To move one of three replicas, no order of restarts seems to let each become ready before the next, since the others call back to the old address.
- `catch_up_with_commit` precedes the override, so any checkpoint whose version no node has stops edits as in F202.
- A leader that fails during adoption may leave a successor that sees too few incomplete marks to adopt.
- Deleting every `raft.redb`, as in a change of the group, lets a leader adopt a forgery. Step 5 of the procedure names only lost or restored disks.
- Not tried: forgeries and key retirement (F95, F96), migration (F25), release 0.2.0 (K10), overrides (F94), block-level rollback (K3), clock steps, hung or slow disks, and real power loss.
