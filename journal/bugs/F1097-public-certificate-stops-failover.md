# F1097: an expired public certificate stopped the publishers' failover

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** No replica was ready, so a leader that mirrors could not reach had no successor.
- **Cause:** The readiness check read the earliest expiry of both certificates.
- **Fix:** It reads that of the node certificate. `TpirCertificateExpiring` still covers both.
- **Cost:** None.
- **Test:** `an_expired_public_certificate_does_not_count_as_the_nodes_expiry` in `authentication.rs`.
