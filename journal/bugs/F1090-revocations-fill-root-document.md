# F1090: one operator's file filled the root document

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After 2,033 revoked certificates of one operator, no revocation or rotation could be signed.
- **Cause:** The list had no bound below the size of a chain, and never shrinks.
- **Fix:** Each operator's CA has a [share of 128 keys](../revocation-files.md#capacity), and room remains for the owner's keys and for signing keys.
- **Cost:** An operator beyond its share must replace its CA. A document that release 0.4.0 has filled stays full.
- **Test:** `an_operators_revocations_are_limited_to_its_share` in `operator_files.rs`.
