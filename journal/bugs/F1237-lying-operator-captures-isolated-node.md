# F1237: a lying operator captures a node that missed a root rotation

- **Found by:** The model that fixed [F1087](F1087-former-root-key-captures-relay.md).
- **Symptom:** A mirror started without its stored root document while the honest nodes were paused for 15 s. It adopted operator 7's rival document,
  and kept it after they resumed and the owner published again. Only a mirror was tried.
- **Cause:** With fewer than five reports and no conflict, a node [adopts the newest chain](../root-key-confirmation.md), since a scan server may
  reach only its own mirror.
- **Fix:** None yet.
- **Test:** `reproductions/recovery/lying_operator_captures_isolated_mirror.py`, which is expected to fail. Its control passes.
