# F1236: an old backup replaces a table that was created under the former keys

- **Found by:** The model that fixed [F1232](F1232-old-backup-replaces-recreated-table.md).
- **Symptom:** "5 mg" was acknowledged in version 2 of the new table. 80 s after one mirror started from its backup, a lookup returned "5000 mg" at
  version 12.
- **Cause:** The table keeps its id and keys, and every node follows the highest version. Only a table from an export begins an epoch at the Unix
  time.
- **Fix:** None yet.
- **Test:** `reproductions/recovery/old_backup_replaces_recreated_table.py`, which is expected to fail. Its control passes.
