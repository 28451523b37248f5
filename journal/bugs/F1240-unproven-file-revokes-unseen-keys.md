# F1240: an operator's file without proofs revokes relays and stopped nodes

- **Found by:** The model that fixed [F1089](F1089-operator-revokes-others.md).
- **Symptom:** Operator 7 issued certificates for both relays' public keys, and the owner revoked them with `--issuer 7`. Every lookup without the
  direct fallback was refused. With the keys of three stopped scan servers (`--stopped`), every lookup was refused after their restart.
- **Cause:** Without a [proof of possession](../revocation-files.md), the command refuses only the keys that the publishers and the other operators'
  running nodes present.
- **Fix:** None yet.
- **Test:** `reproductions/recovery/unproven_file_revokes_unseen_keys.py`, which is expected to fail. Its control passes.
