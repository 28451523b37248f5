# F1230: a retirement that `owner publish` refuses reaches the nodes through `apply`, and every store discards acknowledged edits

- **Found by:** A model tester of the operators' tools.
- **Symptom:** One replica had the new signing key when the owner ran `retire-signing-keys`, and then crashed. `publish` refused, its advice to apply
  and restart spread the document, and every store lost 41 acknowledged edits.
- **Cause:** The command took one version with the new key as proof that the rotation was complete. Each replica signs by itself. The only check came
  after the signature, and every copy of `deployment.toml` bypasses it.
- **Fix:** The check precedes the signature. Every publisher must state the newest key at a new anonymous route, and the manifest must be at least as
  new as each one's log and acknowledgment. The second condition stops a lagging or lying operator from offering an older manifest of the new key.
  F1231 keeps the edits if the owner names a wrong manifest by hand.
- **Cost and limits:** One publisher that is down, or has release 0.4.0, blocks a routine retirement. The command waits up to 10 s for the operators.
- **Rejected:** Keeping an unpublished document out of `apply` needs a second deployment file, and the owner's other changes would still carry the
  retirement. A majority with the new key would keep the edits, but the others could still make mirrors discard their tables.
- **Test:** `early_retirement.rs::no_retirement_is_signed_while_a_publisher_may_sign_with_an_older_key`.
