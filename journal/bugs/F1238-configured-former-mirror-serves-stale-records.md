# F1238: a scan server's `mirror_address` keeps it on the former mirror

- **Found by:** The model that fixed [F1234](F1234-former-mirror-acknowledges-edits.md).
- **Symptom:** Three operators moved their mirrors. In a partition, "5 mg" was acknowledged in version 103, and 65 s later a direct lookup returned
  "5000 mg" at version 102.
- **Cause:** No root document changes that setting, and the former mirror still feeds its scan servers. The receipts come from mirrors that feed none.
- **Fix:** None yet.
- **Test:** `reproductions/recovery/configured_former_mirror_serves_stale_records.py`, which is expected to fail. Its control passes.
