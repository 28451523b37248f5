# F1092: `owner publish` trusted a revoked node

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** The command counted a revoked scan server, and refused a retirement because of the version that it served.
- **Cause:** Its clients had no revocations. Those of `find-manifest` and `retire-signing-keys` had none either.
- **Fix:** All have them. A revoked node is still sent the public document, and its reply is discarded: it has no other source, and now turns unready
  and raises `TpirCertificateRevoked`.
- **Cost:** A second connection attempt to each node that refuses the first.
- **Test:** `publish_neither_counts_nor_believes_a_revoked_node` in `revocation.rs`.
