# F1073: readers went direct while a root document spread

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** Relays lacked a quorum for about a second after each document, so readers showed their addresses to the operators.
- **Cause:** The relay switched at the first operator. Mirrors poll every 2 s, and a client waits 300 ms.
- **Fix:** The relay [offers the previous document](../offered-root-document.md) until five operators serve under the new one.
- **Cost:** Readers of an honest relay learn a document when the fifth operator announces it, instead of the first.
- **Test:** `a_relay_keeps_the_previous_root_document_until_five_operators_announce_the_new_one` in `relay_keys.rs`.
