# F1088: an expired certificate kept its connections, and could not be revoked

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A scan server with an expired certificate kept receiving sealing secrets, and `revoke-certificate` skipped it.
- **Cause:** Only the handshake checked the validity period, and the command assumed that an expired key was harmless.
- **Fix:** A server closes a peer's connection at the expiry of its certificate. The command revokes expired certificates too, which also ends the
  connections that others have opened to that key.
- **Cost:** A node whose certificate is not renewed now stops working at the expiry, not at its next reconnection.
- **Test:** `a_peers_open_connection_is_closed_when_its_certificate_expires` in `authentication.rs`, `an_expired_certificate_can_be_revoked` in
  `operator_files.rs`.
