# F1071: an unpublished root document disabled every relay

- **Found by:** A model tester of release 0.4.0.
- **Symptom:** After one scan server or the relay started with a distributed but unpublished deployment file, every relay had no usable operator until
  the publication.
- **Cause:** The relay adopted the document and dropped every announcement of the previous one. No mirror polls a scan server or a relay.
- **Fix:** The relay [offers the previous document](../offered-root-document.md), which it also takes from its links. A scan server passes its
  document to its mirror, unless that has an unpublished retirement or revocation.
- **Cost:** An unpublished document without those now spreads from a scan server, as it did from a mirror or publisher.
- **Test:** `a_relay_that_starts_with_an_unpublished_revocation_offers_the_previous_document_without_the_revoked_mirror` in `relay_keys.rs`,
  `a_scan_server_passes_a_root_document_to_its_mirror_unless_it_is_an_unpublished_retirement` in `relay_keys.rs`.
