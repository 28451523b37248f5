# Finds at 338c9c1: owners' and operators' tools

By an independent model tester. "Fix" is a suggestion. Numbers are local to this file; reproductions/bugs.toml has the ids.

All scripts import `deployment_fixture.py` (a real deployment, as in docs/deployment.md; 100 ports from BASE_PORT).

## 1. Restoring one replica from a backup that predates a publisher recovery puts the four healthy replicas in a crash loop
- Kind: crash, hang (edits stop until the restored replica, the only one that looks healthy, is stopped). Promises: R6, R13, O10; runbook "Restoring files from a
  backup is also safe". New (K5 needs a replica that is cut off; here all are reachable).
- Steps: five replicas; two leader restarts (term 3); back up publisher-2's data directory while it is stopped; lose all publisher
  disks and follow "Recover the publisher"; 60 edits; later restore publisher-2 from that backup and start it.
- Expected: it catches up. Got: publishers 0, 1, 3 and 4 exit with `Raft stopped: when Write Logs: appended entry T4-N2.23; expected
  index 64`, and again after every restart (8 of 8 restarts each); 0 edits acknowledged in 30 s. If the backup's log is longer than
  the new one, the restored replica exits with the same error instead.
- Repeats: whenever the restored replica wins the election that it causes, about 1 restore in 5. The script retries: 7 of 7 runs.
  Control (backup taken after the recovery): exit 0.
- Cause: recovery (and "delete each raft.redb") restarts Raft at term 1, index 1: crates/owner/publisher/src/raft/member.rs
  `create_first_entry`. Neither raft.redb nor any Raft message names the group's incarnation, so the old log's higher term outranks
  entries that the new group has committed and purged; raft/log_store.rs:91 then fails on each follower.
- Fix: store a group id in the log header and send it with every Raft RPC and vote bound; a replica whose id differs from its peers'
  discards raft.redb. Or start a new group's first term above any earlier one (for example from the table's version).
- Second trigger, with no backup (1 of 2 runs, no script): shrink the group from five to three while the two removed replicas are frozen and
  so cannot be stopped. When they resume, all three new replicas exit with the same error, repeatedly. Only the vote-bound route checks
  the replica count.
- Script: backup_from_earlier_raft_group.py

## 2. A restored history.redb of the previous table silently replaces the history of new edits; `put --as-before` publishes a wrong value
- Kind: wrong, loss (history). Promises: E18, E20, O11, R13 ("another table: it exits"). New.
- Steps: follow "Backup and restore": export, and copy history.redb. Lose every disk; "create a new deployment from the export"; "after
  the loss of every publisher disk, put the copy into one replica's data directory". Make a bad edit of `dose` (5 mg) in version 2. Once
  that replica leads, run `tpir put dose --as-before 2`.
- Expected: "5 mg", or a refusal of the file. Got: exit 0, and readers get "500 mg (withdrawn)", a value of the old table. `tpir history`
  shows the old table's edit as version 2, and no gap.
- Repeats: 3 of 3. Control (no history.redb): exit 0.
- Cause: history.redb names no table (history/store.rs `History::open`), and `Writer::insert_batch` drops a new batch if a stored one
  has the same request number and an equal or higher version.
- Fix: store the table id in the history's state and refuse another table's file; bind each batch to the manifest's `requests_hash`.
- Script: history_of_another_table.py

## 3. An editor file issued after a publisher's revocation sends its token to the revoked key, and takes false acknowledgments from it
- Kind: security. Promise: O14. New.
- Steps: "Renew a certificate" and "Revoke a certificate" for publisher-0, in full. Then `tpir editor add cms --config
  publisher-1/config.toml`. A mock with the revoked key listens at publisher-0's address. Run `tpir put --config cms.toml`.
- Expected: the key is refused, as with owner/editor.toml. Got: cms.toml has no `revoked_node_keys`; the mock receives the bearer token, and
  `put` exits 0 with the mock's version 999 although nothing was stored; `tpir editor revoke` likewise prints "revoked".
  With the real replicas running, the mock wins the race in about 3 of 10 commands; the script stops them to be deterministic.
- Repeats: 3 of 3. Control (owner's deployment.toml copied to the replica first, which the runbook does not ask): exit 0.
- Cause: crates/cli/src/commands/editor.rs:72 loads only the replica's deployment.toml; the published document is in its `.root` file.
  `ApiClient::for_owner`, `request_recovery` and `send_suspension` have the same gap.
- Fix: take the newest root document (the `.root` file, or `/v1/root` of the replicas) in every owner command.
- Script: new_editor_trusts_revoked_publisher.py (needs node)

## 4. `node renew` run twice makes the documented revocation succeed on the wrong key; the leaked key still issues credentials
- Kind: security, false success. Promise: O14. New.
- Steps: `tpir node renew`; run it again with the forgotten `--host-name`; reload; revoke `previous.crt`; publish. All exit 0.
- Got: `tpir editor add intruder` with the leaked publisher key exits 0. Repeats 3 of 3. Control (one renewal): refused.
- Cause: crates/deploy/src/node_directory.rs `renew_certificate` overwrites previous.crt, the only input that revoke-certificate takes.
- Fix: keep every replaced certificate (previous-N.crt, or append to the file and revoke all in it), and print the key's hash.
- Script: repeated_renewal_revokes_wrong_key.py

## 5. A scan server that restarts while its mirror is down accepts revoked keys again
- Kind: security. Promise: O14. New (K37 is about suspensions).
- Steps: revoke and publish a publisher's key; stop mirror-1; restart scan-1; `tpir owner suspend 6 7 --for 7d` with the revoked key.
- Got: scan-1 accepts, for as long as its mirror is away. Repeats 3 of 3. Control (mirror running): refused.
- Cause: crates/operator/scan/src/server.rs:106 polls only the mirror, stores no root document, and listens at once with the one in
  deployment.toml, which the procedure never updates. The same holds for a revoked mirror or scan-server key.
- Fix: store the document, or accept no peer before a root poll has succeeded; also poll the publishers.
- Script: scan_server_forgets_revocation.py

## 6. After four replicas are restored from backups, the fifth, with an intact disk, exits at every start
- Kind: crash. Promises: R2, R6, O10; replication.md allows it ("each other one is reachable or stopped"). New; the same log-store
  error as find 1, but within one Raft group, so a group id alone does not fix it.
- Steps: back up replicas 0 to 3; 200 edits; all five lose power; restore 0 to 3 and start them; a few edits; start replica 4.
- Expected: it joins, and supplies the history since the backups. Got: `Raft stopped: ... appended entry T3-N1.16; expected index 211`
  at 5 of 5 starts. It has the only copy of that history, and the runbook's only remedy (an empty disk) destroys it.
  If its term is at least the group's, it sometimes stays up instead as a ready follower whose table never advances (version 509 against
  1010, seen twice). `tpir status` counts it as a spare, and edits were acknowledged with it as one of the three running replicas.
- Repeats: 3 of 3. Control (all five start together): exit 0.
- Cause: the restored majority overwrites indices that replica 4 has committed and compacted; raft/log_store.rs:91 fails, and nothing
  resets a diverged log.
- Fix: when a leader's entries or snapshot contradict the local commit index, discard the Raft log and checkpoint (not the table or
  the history) and rejoin as an empty log. A replica with such a log must not campaign.
- Script: intact_replica_after_group_restore.py

## 7. `tpir editor add` deletes the new token after an unknown outcome, and the credential is replaced anyway
- Kind: broken promise (destroys a key). Promise: E24. New.
- Steps: three mirrors down; `tpir editor add cms --output new.toml` for an existing editor; the mirrors return.
- Got: exit 3, "it may have been applied", new.toml deleted; then the old token gets 401 and the new one no longer exists. The editor is
  locked out until the owner repeats the command. Repeats 3 of 3. Control (mirrors up): exit 0.
- Cause: crates/cli/src/commands/editor.rs `add_editor` removes the file after every error, against its own comment.
- Fix: remove it only after a definite rejection.
- Script: editor_add_deletes_applied_token.py

## 8. `tpir status` says "Edits are accepted" and exits 0 while the leader refuses every edit for lack of disk space
- Kind: false success. Promise: O17. New.
- Steps: free space below a quarter of `edits.min_free_disk_bytes`; `tpir put` gets `table_full`; `tpir status --editor-config`.
- Expected exit 4; got 0, "Edits are accepted. Spare replicas: 2." Repeats 3 of 3. Control: default reserve.
- Cause: `ReplicaStatus` has no disk field, so `assess_edits` (crates/cli/src/commands/status.rs) cannot see it. Fix: add one.
- Script: status_ignores_full_disk.py

## 9. Moving a mirror as the runbook describes takes that operator out of service 30 s later
- Kind: broken promise (runbook). Promise: O15. New.
- Steps: "Change an operator's addresses" with a moved mirror: steps 2, 4 and 5. Got: its scan servers keep the old address and lose their
  lease; `tpir status` shows the operator down. Repeats 3 of 3. Control (also restart the scan server): exit 0.
- Cause: crates/operator/scan/src/server.rs:99 reads `mirror_address` once; step 4 restarts only publishers and mirrors. Likewise,
  after new `endpoints`, `tpir owner suspend` uses the replica's old deployment.toml and misses the moved operators.
- Fix: follow the adopted descriptor, or add the step.
- Script: mirror_move_stops_scan_servers.py

## 10. One overloaded operator makes `tpir status` exit 3, "Lookups are refused", while every lookup succeeds
- Kind: wrong (false alarm). Promises: O17, O18; monitoring.md "Faults do not change the exit code while lookups work". New.
- Steps: `tpir-harness lie --operators 1 --lie false-overload` (an operator that is really overloaded sends the same reply); alternate
  `tpir get` and `tpir status`.
- Got: 20 of 20 lookups succeed, and 20 of 20 status runs exit 3. With two operators, also with false-refusals, false-ranges and
  intermittent. The probe sets `tpir_probe_lookups_refused` from the same value, and the runbook's precondition for restarting a publisher
  (status exits 0) cannot be met. Repeats 3 of 3. Control (random-errors): exit 0.
- Cause: crates/owner/probe/src/reader.rs `RecordingTransport` shows two honest operators as down until the first query. The reader then
  counts three unusable operators and refuses, and `run_reader` reports that as `lookup_refusal`.
- Fix: take `lookup_refusal` only from a reader with no exclusions.
- Script: status_false_refusal_with_overloaded_operator.py

## 11. Changing the number of replicas after a crash erases the history of the newest acknowledged edits
- Kind: loss (history only; the table is whole). Promises: E18, O10. New. No disk is lost.
- Steps: 10 acknowledged edits; wait 5 s; SIGKILL the replicas; follow "Change the publisher group" (3 to 5).
- Got: the history has 0 of the 10 edits and reports a gap; `put --as-before` fails. Repeats 3 of 3. Control (SIGTERM): 10 of 10.
- Cause: history/store.rs `start_insertion` commits with `Durability::None` and relies on raft.redb, which the runbook deletes.
- Fix: a command that replays the log into history.redb and then resets the group, in place of deleting files.
- Script: group_change_after_crash_loses_history.py

## 12. Repeating migration step 2 after step 3 signs a second table with the same number; lookups and edits stay down
- Kind: hang, refusal. Promises: O9 ("can repeat any step"), C8. New. Needs the loss of all publisher disks during the migration.
- Steps: steps 1 to 3; lose the publishers' disks; step 2 as written for that case (`--from`); steps 4 and 5.
- Got: version 1002 exists with two hashes. "the mirrors of operators [1, 2, 3, 4, 5, 6, 7] are unreachable or disagree"; `put` and `get`
  fail, the override needs five that agree, and the way back is closed. Repeats 3 of 3. Control (repeat step 3 too): exit 0.
- Cause: crates/deploy/src/migration.rs `migrate_table` uses a random layout id with a fixed number and cannot see `prepared/`;
  core/migration/src/download.rs `open_mirror_store` promotes the prepared table without asking a publisher.
- Fix: derive the layout id from the source, and discard a prepared table whose hash the publishers do not hold.
- Script: repeated_migration_reuses_version.py

## 13. A mirror exits at every start if a restored table is superseded under a number that `superseded-N/` already has
- Kind: crash (one node; rare). Promises: R13, R15. New.
- Steps: a forced recovery leaves superseded-1/ on a mirror; restore its earlier backup and keep that directory.
- Got: `Directory not empty (os error 39)` at every start. Repeats 3 of 3. Control (superseded-1/ deleted): exit 0.
- Cause: crates/core/store/src/data_directory.rs `remove_replaced_tables` does not check that the name is free. Fix: take an unused number.
- Script: superseded_directory_collision.py
