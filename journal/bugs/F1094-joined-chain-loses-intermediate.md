# F1094: a chain without a newline after its leaf lost its intermediate

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** `apply` copied only the leaf, so readers rejected the relays and showed their addresses to the operators.
- **Cause:** The PEM parser ignores the rest of an END line, which held the next BEGIN marker.
- **Fix:** `read_key_file`, through which every key and certificate is read, starts a new line there.
- **Cost:** None.
- **Test:** `a_chain_whose_leaf_lacks_a_final_newline_keeps_its_other_certificates` in `apply.rs`.
