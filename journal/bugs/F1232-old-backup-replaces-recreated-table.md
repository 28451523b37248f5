# F1232: after a restore from an export, one mirror's old backup returns every mirror to the former table

- **Found by:** A model tester of the operators' tools.
- **Symptom:** The owner created a table from an export with the former keys. One operator then restored a backup, and within 80 s readers got "5000
  mg" instead of the acknowledged "5 mg".
- **Cause:** Version numbers recurred under one table id, and every node follows the highest number. The fix of F1095 asks for new keys, but can
  enforce that only while a scan server still serves the former table.
- **Fix:** The first leader of a table from an export begins an epoch at the Unix time in milliseconds, as a forced recovery does. Every backup of the
  former table is then an ordinary old disk, and readers' floors stay valid.
- **Cost and limits:** Such a table's version numbers have 13 digits, also in a new deployment. A table that is created under the former keys without
  `--from-export`, against the runbook, still starts at 2. Its first start refuses if any node that replies has the former table.
- **Rejected:** Refusing the former deployment needs a fact that survives the loss of every disk. An export has no header for the table id, and the
  owner's key directory never learns that a table was created.
- **Test:** `restores.rs::backups_of_an_exported_table_do_not_replace_the_table_that_was_created_from_the_export`.
- **Still open:** [F1236](F1236-old-backup-replaces-recreated-table.md).
