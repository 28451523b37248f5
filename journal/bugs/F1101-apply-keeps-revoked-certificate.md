# F1101: `apply` kept a revoked certificate

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** It reported that the node needed no restart, and the node never became ready.
- **Cause:** The check of a certificate covered only its expiry and its host.
- **Fix:** A certificate that the deployment file revokes is replaced like an expired one.
- **Cost:** None.
- **Test:** `a_revoked_certificate_is_replaced` in `apply.rs`.
