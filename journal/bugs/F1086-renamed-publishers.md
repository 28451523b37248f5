# F1086: `owner apply` accepted renamed publishers

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With other names and the same addresses, `apply` created new directories and advised deleting the former ones, which held the only edit
  history.
- **Cause:** The comparison of names returned early if no address had changed.
- **Fix:** It always runs. No step advises deleting a node directory: for a publisher, the step says that its data may be the only history. A replica
  that moves may still get a new name.
- **Cost:** None. A rename that release 0.4.0 has already applied stays accepted.
- **Test:** `a_publisher_keeps_its_name_if_no_address_changes_and_no_step_deletes_its_history` in `apply.rs`.
