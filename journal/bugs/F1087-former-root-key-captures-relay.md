# F1087: a former root key captured every relay that restarted

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After a root rotation, an anonymous holder of the former key offered a rival document to restarting relays and rebuilt mirrors, which
  then rejected the owner's.
- **Cause:** A node adopted the first valid successor of its deployment file.
- **Fix:** A node [confirms its root key](../root-key-confirmation.md) with the operators after each start.
- **Cost:** While fewer than five operators have replied since its start, a node needs up to 2 s more for a document. A node other than a relay that
  reaches one lying operator and no holder of the rotation within 2 s is still captured.
- **Test:** `a_relay_and_a_rebuilt_mirror_adopt_no_anonymous_offer_before_they_have_reached_the_others` in `rival_roots.rs`,
  `a_relay_whose_first_links_have_a_rival_document_follows_the_other_operators` in `rival_roots.rs`,
  `two_operators_establish_no_document_of_a_former_key_in_any_order` in `root_reports.rs`.
- **Still open:** [F1237](F1237-lying-operator-captures-isolated-node.md).
