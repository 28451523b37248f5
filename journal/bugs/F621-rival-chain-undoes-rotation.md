# F621: four liars made a reader forget a rotation

- **Found by:** An independent model tester, after the fix of K13, which caused it.
- **Symptom:** A reader had stored a root rotation and a retirement. Five operators with the former root key made it return a record that the retired key had signed.
- **Cause:** The client moved to any conflicting chain that four operators held. P2 must hold even if all seven lie.
- **Fix:** The new chain must begin with every rotation of the current one, and keep its retirements and revocations. So the key that the client now
  trusts has signed the move.
- **The same mistake elsewhere:** After a move, a restart loaded the abandoned chain again if its serial was lower. See [F681](F681-restart-forgets-rotation.md).
- **Cost:** A client that first heard a rival with its own rotation, retirement or revocation is refused as `outdated_config`: see [K13](K13-rival-root-chain.md).
- **Test:** `seven_operators_with_a_former_root_key_undo_no_rotation_retirement_or_revocation` and `restart_does_not_return_to_an_abandoned_rival_chain`
  in `simulation/root.rs`. Both failed before the fix.
