# F1089: one operator's file revoked the other operators' nodes

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** A `previous.crt` with three other operators' certificates stopped all lookups.
- **Cause:** The command accepted every certificate of the deployment, and printed nothing about them.
- **Fix:** A file has one issuer, and [proves possession](../revocation-files.md) of each key. The command prints the issuer and the keys. `owner
  update` and `owner apply` print each descriptor that they sign.
- **Cost:** A `previous.crt` of release 0.4.0 needs `--issuer`, and for an operator the network.
- **Test:** `an_operator_revokes_no_key_of_another_organisation` in `operator_files.rs`.
- **Still open:** [F1240](F1240-unproven-file-revokes-unseen-keys.md).
