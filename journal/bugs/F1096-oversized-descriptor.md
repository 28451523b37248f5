# F1096: the owner signed a descriptor that no root message could carry

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With 2,500 endpoints in one descriptor, no relay or scan server could receive the document.
- **Cause:** Descriptors had no size limit.
- **Fix:** A new or changed descriptor may have 8 KiB, an eighth of the room beside the chain. One that is already signed is not checked, so that an
  existing deployment still applies.
- **Cost:** About 200 listed endpoints for each operator.
- **Test:** `the_owner_prints_a_descriptor_that_it_signs_and_refuses_an_oversized_one` in `operator_files.rs`.
