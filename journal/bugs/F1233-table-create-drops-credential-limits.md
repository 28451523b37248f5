# F1233: `table create --editor-config` makes a credential with prefixes or an expiry time unrestricted and permanent

- **Found by:** A model tester of the operators' tools.
- **Symptom:** After a restore with the editors' files, an expired credential for `es/` changed `dose`.
- **Cause:** A credential's limits are only in the table, and `table create` wrote the default for every token.
- **Fix:** It takes only a token of the first editor, `admin`. Since `editor add` can issue that name again, a token with limits now ends in
  `-limited`, and is refused too.
- **Cost and limits:** Other editors need new files after a restore, as the new keys require anyway. A token that release 0.4.0 issued for `admin`
  with limits cannot be recognised.
- **Rejected:** Limits in the editor's file would be missing from every existing file, and that editor could remove them.
- **Test:** `restores.rs::a_new_table_takes_no_credential_that_may_have_had_limits`.
- **Still open:** [F1239](F1239-old-admin-token-loses-its-limits.md).
