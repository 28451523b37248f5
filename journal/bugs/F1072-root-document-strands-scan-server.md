# F1072: a root document that one mirror missed stopped relayed lookups

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** With two operators down and a third mirror cut off or dead, a publication stopped relayed lookups, while direct ones succeeded.
- **Cause:** Only the mirror announces, and it did not learn the document from its own scan server.
- **Fix:** The scan server passes the document to its mirror. If the mirror is dead, the relay [offers the previous
  document](../offered-root-document.md), whose announcements outlast the lease.
- **Cost:** While the mirror is dead, a reader that already holds the new document has only four operators through relays.
- **Test:** `a_relay_keeps_the_previous_root_document_until_five_operators_announce_the_new_one` in `relay_keys.rs`,
  `a_scan_server_passes_a_root_document_to_its_mirror_unless_it_is_an_unpublished_retirement` in `relay_keys.rs`.
