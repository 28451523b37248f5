# F1231: repeating a retirement that disowned genuine versions does not recover them

- **Found by:** A model tester of the operators' tools.
- **Symptom:** Publishers ran between steps 1 and 3 of "If versions were forged". After step 4 every store had the older version, and `find-manifest`
  printed that one.
- **Cause:** A replica treated every disowned table as a forgery, and replaced it with any snapshot. The Raft log keeps 16 entries, so nothing
  replayed the edits.
- **Fix:** A disowned version that the replica's own Raft log names is genuine. That replica keeps its table and does not join until another replica
  delivers that version or a later one, or a new retirement accepts it. The replica that applied the newest version always names it, and the others'
  logs keep them from signing below it.
- **Cost and limits:** A few disowned edits, which the log used to replay, now need the repeated procedure as well. Deleting every `raft.redb` still
  continues from the older version, with the newer table in `superseded-N/`: without the log, nothing tells it from a forgery.
- **Rejected:** `find-manifest` could search `superseded-N/`, but those directories also hold real forgeries with higher numbers. A replica could sign
  its head again with the new key, but that rewrites the store's log and overrules the root key.
- **Test:** `early_retirement.rs::replicas_keep_committed_versions_that_a_retirement_disowns_until_it_is_repeated`,
  `early_retirement.rs::a_replica_with_a_disowned_version_of_its_log_joins_a_group_that_has_signed_it_with_the_new_key`.
