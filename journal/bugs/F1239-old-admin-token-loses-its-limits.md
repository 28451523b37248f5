# F1239: an `admin` token with limits from release 0.4.0 becomes unrestricted

- **Found by:** The model that fixed [F1233](F1233-table-create-drops-credential-limits.md).
- **Symptom:** After a restore from an export, an expired token for `es/` changed `dose`. The same token from the current release is refused.
- **Cause:** A credential's limits are only in the table, and a token of release 0.4.0 lacks the suffix `-limited`.
- **Fix:** None yet.
- **Test:** `reproductions/recovery/old_admin_token_loses_its_limits.py`, which is expected to fail. Its control passes.
