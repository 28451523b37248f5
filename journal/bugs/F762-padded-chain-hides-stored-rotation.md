# F762: a padded chain hid a stored rotation

- **Found by:** An independent model tester ([report](../finds/eleventh-core.md)), after the fix of F681.
- **Symptom:** With stolen former root and signing keys, five liars padded a rival chain. A restarted reader then forgot a stored rotation, and
  returned a forged record.
- **Cause:** Clients compared the bytes of chains, and took any document with two different signatures for a rotation. Verification skips some
  documents. A thief can also sign the others freely: a rotation away from the stolen key and back had the same effect.
- **Fix:** Verification returns a `VerifiedChain`, which holds only the documents that it has checked, and the root keys that they replace. Clients
  keep and compare only that type. A key is former if any verified chain shows its own signature on a rotation, which only its holder can make.
  Stored chains are verified again, so padding in existing records does not count.
- **The same mistake elsewhere:**
  - Padding kept a running client from returning to the owner's chain.
  - Nodes served a received chain, from which an operator could drop the oldest documents above 32 KiB. A node now appends the verified documents
    to its own chain. That replaces the checks of F462, F602 and F721, whose tests now require the owner's exact chain instead of a refusal.
- **Cost:** None.
- **Not covered:** A stored chain counts only if it continues the configuration's document. A thief's variant of the owner's chain may not continue
  a newer configuration, which then overrides it, as it does any other.
- **Test:** `servers/padded_chain_hides_stored_rotation.py`; in `simulation/root.rs`, `disguised_rival_record_hides_no_stored_rotation`,
  `running_client_returns_from_a_disguised_rival_chain` and `detour_by_a_former_root_key_hides_no_stored_document`; and
  `node_serves_the_owners_chain_even_if_the_sender_drops_its_oldest_documents`.
