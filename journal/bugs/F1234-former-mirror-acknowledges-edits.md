# F1234: a moved mirror's former process still acknowledges edits, so readers can get a stale record without a limit

- **Found by:** A model tester of the operators' tools.
- **Symptom:** Three operators moved their mirrors and left the former ones running. In a partition, lookups returned the former dose 65 s after the
  acknowledgment.
- **Cause:** A publisher counts a receipt from any certificate of the operator, but freshness needs it from the mirror that feeds the scan servers.
- **Fix:** A mirror asks its operator's listed address for the head, and recognises its own process by the reply's token. It sends no receipts and is
  not ready if another process replies, or if the root document has a new address at which nothing has replied. If an unchanged name starts to lead to
  another process, it exits, since its scan servers keep their connections.
- **Cost and limits:** One TLS handshake per mirror every 2 s. A mirror that cannot reach its own new address sends no receipts until it restarts with
  the new deployment file. A new mirror sends receipts before the root document reaches the scan servers, and a scan server's own `mirror_address`
  setting can still name the former one.
- **Rejected:** Comparing addresses alone misses a move behind one name, and stops a mirror that only got a new name. Exiting on every move would take
  the former mirror from nodes that have not restarted. A check at the publisher needs a key per mirror in the descriptor.
- **Test:** `moved_mirrors.rs::a_moved_mirrors_former_process_sends_no_receipts`,
  `moved_mirrors.rs::receipts_follow_the_process_behind_the_mirror_address`.
- **Still open:** [F1238](F1238-configured-former-mirror-serves-stale-records.md).
