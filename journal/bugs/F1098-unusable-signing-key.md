# F1098: `apply` installed a signing key that no document named

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After an interrupted rotation, every publisher got a key with which it exited.
- **Cause:** The rotation overwrote `signing.key` before it signed, and `apply` copied the file unchecked.
- **Fix:** The rotation writes `signing.key.next`, signs, and then renames it. Every later command completes that rename. `apply` and `node create`
  refuse a key that the root document does not delegate to.
- **Cost:** None.
- **Test:** `an_interrupted_rotation_leaves_the_publishers_the_newest_valid_key` in `apply_interruptions.rs`,
  `a_signing_key_that_no_root_document_names_reaches_no_publisher` in `apply.rs`.
