# F1235: a replica that is restored from a backup from before a change of the group's size exits at every start

- **Found by:** A model tester of the operators' tools.
- **Symptom:** The error named a procedure that needs every replica ready.
- **Cause:** `Member::open` compared the sizes before it found that the log was a copy.
- **Fix:** A log of another size that counts as lost is discarded. An original one is still refused, because the deployment file may be the mistake.
- **Cost and limits:** None.
- **Test:** `restores.rs::a_replica_starts_from_a_backup_of_a_larger_group`.
